# What did not level off in the soak

**Problem.** `soak.json` takes 50 minutes, and the totals of its report cannot show growth. Two tools were added:
`bench --series`, and `SoakTest`, which simulates hours in seconds with default timing and chunks of 64 kB.

The series takes object counts from the store's listing, because a node's pack count is 0 until the first scan of each
epoch. It forces a full garbage collection, because the used heap otherwise includes promoted garbage. Both distort the
report, so the option is off by default.

## Segments compacted in lockstep

Segments that start together at one rate fill every chunk together. `SoakTest`, 40 segments, a handoff every 12 s:

| First chunk of a segment | Packs in the steady state | Segment chunks |
|---|---|---|
| Full size | 1 to 142, in a cycle of 28 minutes | 40 or 80 |
| **Between an eighth and the full size, by segment id** | 130 to 143 (sampled every 4 minutes) | 44 to 50 |

In lockstep the whole backlog, 16 GB in the real soak, falls due at once. Staggering costs one smaller chunk in each
segment's life, and doubles the mean number of packs while leaving the peak unchanged. Capacity is provisioned for the
peak, so the steady rate was chosen.

## The heap grew with every move

In the first run the live heap rose from 37 MB at 2 minutes to 65 MB at 14 minutes. Only a node's own merges evicted
table blocks, so the blocks of a container that had left stayed until the 128 MiB cache was full. With eviction when the
container stops, the heap stayed below 40 MB over the same period. A container that returns must read its tables again.

## The audit's rotation never wrapped

Found by reading the code. The rotation listed one epoch per page, two pages every 5 minutes, while the soak creates 25
epochs per container in that time. It now lists the container's prefix, so its pages are full. Each step also lists the
system segments of the current epoch, where a late duplicate PUT used to wait for a whole rotation.

## RSS growth is not a leak

Native memory tracking and `/proc/PID/smaps` of one node in the 90-minute run, in MiB:

| Minute | JVM, committed | Heap, resident | `RegionAllocator`, resident | RSS |
|---|---|---|---|---|
| 7 | 662 | 208 | 164 | 610 |
| 34 | 665 | 216 | 260 | 731 |
| 61 | 667 | 218 | 284 | 764 |
| 88 | 667 | 218 | 284 | 765 |

The region keeps every page that it has used, so RSS rises in steps with each new peak of live buffers. The old generation
was a wrong guess: everything outside the region grew by 35 MiB, and by 1 MiB in the last 27 minutes.

## Left unchanged

- **Dead space in packs.** It is bounded by an hour of ingest, which is negligible against two years of retention.
  Evicting earlier [shrinks the chunks](../decisions/compaction.md).
- **Chunks of 8 MB or more never merge.** Merging would write each byte of a hot segment a third time, only to save
  rows, on whose number neither takeover nor memory depends.

## Runs

| Commit | Result |
|---|---|
| f8b451a | Aborted at 15 minutes: other jobs exhausted the machine's memory, and the kernel killed the emulator. It showed the heap growth |
| de44623 | Stopped in its first minute, to include the eviction |
| de44623 with 95d9a12, 9208262 and 552700d applied | Passed, but ended at 50 minutes, before the first full chunk expired |
| 9e07973 | Passed 90 minutes, with the emulator on disk: see [the figures of 0.1.0](figures-of-0.1.0.md#soak) |
| About 0204081 | Passed 50 minutes with 60 segments. On overloaded cores, its planned stall had a p50 of 312 and a p99 of 583 ms |
