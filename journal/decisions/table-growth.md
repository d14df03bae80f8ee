# Table growth under steady retention

## Problem

With a constant number of live rows, the tables reached 2.83 times their size of day 730 in year 8 (`table-growth`). The policy moved the chunk
with the least overlap per byte. Tombstones are small and lie at the start of every segment, so their chunks always had the most.

## Options

All but the last are in commit c89f89a2. The simulation is deterministic, at 1/128 scale, with 12 flushes a day. Sizes are scaled, so a
merge of 0.6 MB stands for 77 MB.

| Policy | Largest size, relative to day 730 | Write amplification, year 8 | Largest merge, year 8 (MB) | Oldest expired row (days) |
|---|---|---|---|---|
| Least overlap (before) | 2.83 | 4.6 | 0.54 | 2,164 |
| Least overlap, capacities relative to the deepest level | 2.46 | 4.8 | 0.46 | 1,766 |
| Least overlap, outputs split by their overlap | 3.66 | 4.4 | 0.40 | 2,185 |
| Least overlap, both | 3.66 | 4.7 | 0.53 | 2,182 |
| Oldest chunk | 1.05 | 21.3 | 4.95 | 2,189 |
| Oldest chunk, relative capacities | 1.06 | 25.2 | 11.10 | 2,189 |
| Oldest chunk, split outputs | 1.49 | 9.3 | 0.64 | 2,189 |
| Oldest chunk, both | 1.29 | 9.4 | 0.64 | 2,189 |
| Dropping truncated rows by range, least overlap | 1.82 | 3.9 | 0.54 | 1,262 |
| Dropping by range, oldest chunk, both | 1.82 | 8.0 | 0.63 | 289 |
| **Oldest key range, split on demand, relative capacities** | **1.04** | 6.3 | 0.59 | 43 |

## What was wrong

- **Dropping by range** was expected to win, since it writes no tombstones. The prototype even had an ideal filter that cost no lookup. But
  a tombstone is also what brings a merge to an old chunk: without one, nothing rewrites the start of a segment. It would need its own
  sweep, and every reader and `repair` would have to apply the same filter.
- **The oldest chunk** still starves. Merges from above keep renewing the chunks of a busy key range, so those are never the oldest. The
  size met the limit and hid this; the age of the oldest expired row showed it. A range is now as old as the oldest chunk in it, at either level.
- **Splitting every output** made chunks that were mostly merged again before they moved. Splitting only the chosen chunk, at the boundaries of the next
  level, costs one chunk. Its parts have tight bounds, so they skip the unchanged middle of a segment.

## Costs

`pack-row-rewrites` rose from 2.8% to 2.87% of the ingest. An unscaled tree (`aged-container`, 2.7 GB) had a largest merge of 75 MB, and
127 bytes for each live row on day 876. Its write amplification was 21, probably because it has as many flushes as the scaled tree, so the segment rows,
which are rewritten in each and never leave the upper levels, dilute the figure less. That is 80 MB a day, against 2,450 MB of table writes for checkpoints.

## Row size

The documented 35 bytes were those of a preloaded extent with one time sample. A real one has 16, which add 90 bytes. Two years of the fleet
are then about 300 GB of tables, or $7 a month, so fewer samples would cost precision in lookups and retention for no useful saving. The
documentation was corrected, and the encoding kept.

## Listing

A page of names refers to rows all over the segments table. They were looked up in name order with 128 keys in flight, and then all a
second time. The lookup now sorts its keys and keeps 128 *blocks* in flight, and only rows that the log changes are read again. Together these took
1.14 million daily segments from 19 minutes to 19 s; they were not measured separately. Random names touch every block for each page, and will be
slower. Copying the rows into the names table would cure that, but each level keeps its names in one chunk, which appends would then rewrite.
