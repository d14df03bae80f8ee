# The metadata path under attributes

## Problem

One default node with 200,000 segments in four containers, and an event time on each of 20,000 appends a second, completed half of them. It was idle, and waited for the store.
That load writes 3.3 MB/s of level-0 rows, and its tables grow by 1.5 MB/s.

## Steps

Each row is one run on real processes with the emulator's `s3-standard`. Other jobs shared its four cores, at load averages of 40 to 180 on 32 cores, so small differences mean nothing.
The changes within a row were not measured separately.

| Step | Run, s | Appends a second | p99, ms | Cores |
|---|---|---|---|---|
| Before | 150 | 9,084 | 95,291 | 0.49 |
| Prefetching merges; attributes as sorted rows; ascending level-0 chunks as one run; a compact cache of event time states; merges limited to two thirds of their budget | 400 | 19,203 | 41,117, after 420 in the first 160 s | 1.01 |
| Separate memory for publications; written attributes get a low priority in the cache; prefetched pages of packs | 420 | 18,708 | 33,322 | 1.03 |
| **Attributes stay encoded in the live log**, and are charged half; a cheaper prefetch; larger chunks | 600 | 20,000 | 314 | 0.5 |
| With the pacing of uploads, which arrived meanwhile | 1,280 | 20,000 | 1,720 | 0.75 |
| Chunks of a publication below the paced size; beside the previous run, on the same cores | 610 | 20,000 | 493 | 0.6 |
| **A merge that has waited is not paced** | 1,800 | 20,000 | 406 | 0.70 |

In the last run no append failed. The slowest took 2.2 s, after compaction had begun in minute 22, and that of another client 1.0 s. The p99.9 was 1.2 s.

## What was wrong

- **The merges' budget was only the first cause.** With it fixed, the node collapsed when merges of packs began, after 15 checkpoints. Decoded, the three puts of an event time took 400 bytes of heap until
  their checkpoint. The block cache gets what the heap has left, so it had its minimum, collections took 20 to 30% of the time, and every step that had relied on the cache read the store serially.
- **A queue for merges in front of a shared budget** still put a waiting merge ahead of publications. They now have a part of their own.
- **Prefetching a page for each extent** took 30% of the node's samples. Extents in the block of their predecessor are now skipped.
- **Larger chunks** saved round trips until uploads over 2 MiB were paced. They then shared a rate with the merges, and took up to 4 s.
- **Paced merges never catch up.** The paced rate grows only while it is exhausted, and a merge also reads and computes. Three of four containers were always waiting.

## Late event times

| Option | Result |
|---|---|
| Range tombstones | Needs a new stored format |
| Stop at the newest level that has a lower entry | Wrong after an import, which writes the highest entries first |
| The highest time of each deep chunk, in memory | One device with a fast clock defeats it for 8 MiB of rows |
| **The owner remembers up to seven top entries, and deletes single keys** | 192 GETs in a checkpoint of 100 segments became fewer than 25. It takes 32 to 80 bytes for a segment with late times |

## Merges as the tables grow

A deterministic simulation of one container at 1/128 scale, without packs. The ratio of 8 between levels stays, since 4 writes more once the tables are large.

| Time | Tables of a container, GB | Write amplification, ratio 8 | Merge output of the node, MB/s | Write amplification, ratio 4 |
|---|---|---|---|---|
| 15 minutes | 0.3 | 4.7 | 15 | 4.1 |
| 30 minutes | 0.7 | 7.4 | 24 | 7.0 |
| 5 hours | 6.5 | 9.8 | 32 | 12.0 |
| 10 hours | 12.9 | 9.9 | 33 | 12.2 |

No merge read more than 89 MB. A default node runs one large merge at a time, so that merge must sustain these rates. No real run was longer than 30 minutes.

## Steps that wait for the store

| Step | Round trips |
|---|---|
| Checkpoint: retention policies; segment and writer rows | One for 256 uncached blocks, and for each page of 7,500 segments |
| Checkpoint: range deletions | *Changed:* one for 256 blocks, with one GET for consecutive ones. [They still read every level](../bugs/bug-range-deletions-read-every-level.md) |
| Publication: its chunks | *Changed:* the intent of each 1.5 MiB overlaps the previous upload. 50,000 event times take 28 round trips instead of 92 |
| Table merge | *Changed:* two GETs of each run are in flight. 16 runs took 67 round trips, and take fewer than 16 |
| Merge of packs, compaction and marking: pages of packs | *Changed:* prefetched together, where each page took one. Probes start behind the tombstones. No test isolates this |
| Marking | *Changed:* [16 segments at a time, attributes included](../bugs/bug-marking-reads-attributes-serially.md) |
| Retention, compaction's planning, pins, the audit | 16 lookups at a time, in slices that share blocks. Unchanged |
| Collection | One scan of its queue. Unchanged |

## Other loads

Single runs with the code of the fourth step. The first two ran together on the same four cores.

| Load | Result |
|---|---|
| Every second event time 1 s late, 330 s | The full rate, p99 422 ms |
| Segments in random order, with an age limit of 60 s, 330 s | The full rate, p99 520 ms, 1.7 cores |
| 600,000 segments without attributes, 60,000 appends a second, at most 400,000 in flight, 140 s | The full rate for 70 s, and then 24,000 to 62,000 a second. None failed; the slowest took 30 s, and that of another client 2.6 s |

## Remains

- Beyond the row cache, a lookup whose newest block is uncached reads a block of every run, which evicts more blocks. With 600,000 segments that was 1,800 GETs a second. Probing the newest run first would
  save most of them, and add a round trip to the row loads of a takeover.
- A backlog slows all tenants that are not light, not only the one that creates it. A light one waited for up to 3.4 s in the overloaded runs of steps 3 and 4. By the code, a request is admitted
  without its attributes' charge, and can then take the reserve of the light tenants.
- A publication must end within about 4 s, or the append budget slows the writers.
