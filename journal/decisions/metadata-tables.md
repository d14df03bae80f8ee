# Metadata tables and read-ahead

## Problem

Two years are 5.8 million extents per container. A takeover cannot load them, and a random read has room for about two
metadata GETs before its data GET. Takeovers are frequent, so no merge may be long.

## Decisions

Only the chosen designs were built; the alternatives were rejected by reasoning. Sizes and request counts are in
`docs/formats/tables.md`.

- **Leveled, not tiered.** A tiered merge of the largest run would rewrite up to 2 GB in one piece, and a takeover would discard
  it. Leveled merges wrote 4.7 times the flushed bytes, and the largest wrote 8.9 MB. That run never filled the level above the
  loaded history, so the steady state after two years is higher, and unmeasured.
- **Extents keyed by end offset and commit time.** The first plan was a key by start offset and a second table by time. That
  needs a reverse iterator for floor lookups and twice the rows. With the end offset every lookup is a forward seek, and since the
  time increases with the offset, a seek by predicate finds a time in the same blocks. An extent with one time sample takes 35 bytes.
- **Stored heads, not range tombstones.** Garbage, packs and truncated prefixes are consumed from the front, so one number each
  keeps scans off the tombstones, and merges and iterators need no range logic.
- **No Bloom filters.** They cannot serve seeks, and runs are probed in parallel, so they would save requests but no latency.
- **Guava's cache, not Caffeine.** Caffeine's admission uses a thread-local random number, which would break the replay of a
  simulation once the cache is full.

Elapsed times, one run each on a shared 32-core machine with a 4 GB heap that also held the store:

| Extents | Bulk load | Batch, flush and merges per checkpoint |
|---|---|---|
| 1,000 | 0.13 s | 1.8 ms |
| 5.8 million | 1.1 s | 3.7 ms |
| 58 million | 22 s | 4.7 ms |

Merges allocate a key and a value array per row. That is the first thing to remove if a profile shows them.

## Read-ahead

`ReadAheadBenchmark`: simulated time, GETs with a median of 110 ms and 90 MB/s, no CPU cost.

| Extents | Request | Window | MB/s |
|---|---|---|---|
| 64 MB | 4 MiB | 64 MiB | 326 |
| 64 MB | 2 MiB | 160 MiB | 774 |
| 64 MB | 4 MiB | 160 MiB | 763 (default) |
| 64 MB | 8 MiB | 160 MiB | 661 |
| 64 MB | 4 MiB | 256 MiB | 1,110 |
| 400 KB | 128 requests | 160 MiB | 259 |

Delivery is in order, so the slowest request in the window sets the rate: about one window per 210 ms, although the median
request takes 157 ms. Requests of 2 MiB gain 1% for twice the GETs.
