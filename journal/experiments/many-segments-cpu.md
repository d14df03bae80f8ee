# CPU time for each segment, row and subscription

## Problem

`vehicles-slice` and `small-appends` were to reach twice the appends per CPU-second of 9b870776. A node with 200,000 slow segments used 0.49 cores, and up to 1.7
while each segment got its hourly chunk, against a target of 0.5.

## Where the time went

| Load | Largest parts of a profile |
|---|---|
| Half of `vehicles-slice` | Socket calls about 25%; compilers 12%; publications, planning and the audit 10%; copies into chunks and frames 5%; garbage collection 4%; row lookups 1.3% |
| A quarter of `small-appends` | Compilers 14%; assembling chunks 8%; row lookups and the state machine 6%; publications 5%; no other part over 6% |
| 200,000 slow segments, once their rows were cached | Table lookups of retention and checkpoints about 35%; garbage collection 15%; the scan of the packs 6% |
| The same, during compaction | Lookups of inline extents over 50% |

The first two are flat: all costs for each append, row and subscription are under a third of them, so no change of those can double either figure.

## Changes

The local runs shared four cores at load averages of 60 to 120, and each ran once. Changes in one row were not measured separately.

| Change | 200,000 slow segments |
|---|---|
| Before | 0.49 cores; p99 about 450 ms |
| Dense rows behind an index of `int`s, with a segment in its stored encoding: about 195 bytes for a segment and its writer instead of 570 | 0.33 cores. With a pack age of 7 minutes, 0.8 to 2.1 cores for 70 to 320 chunks a second |
| `ClockCache`, `BlockCursor` and `QueryMemo`; tiny extents share a buffer; the scan of the packs builds no rows | 0.18 cores; p99 260 to 370 ms. With a pack age of 10 minutes, 0.43 cores for 530 chunks a second |
| `AgeDeadlines` | With the default pack age, 0.27 cores for 82 chunks a second from minute 21 on, and 194,000 chunks within the hour |

- **The lookups of inline extents were quadratic.** A merge deletes pages from the lowest segment id on, so each lookup below its cursor crossed all their tombstones, in each of 15 packs. Neighboring
  segments now share that scan. A single read still crosses them; stopping at a tombstone would assume that a page's range is never reused, which a repair does not promise.
- **Rows without their names** would be smaller still, but need a partly loaded state. The stored encoding costs about 60 bytes more, and a decoding for each command other than an append.
- **The first `AgeDeadlines` left out the segments that were already due**, and its rate alternated between 0 and twice the mean in later hours.
- **Phases in a long commit cycle** first applied to all containers, and broke the limit of 200 commits a second: one that became idle within a cycle no longer counted for the next.
  Only a container that has written 16 times in a row now has a phase.
- A radix sort for the groups of a chunk, the indexing of headers without objects and the frames' single checksum call were not measured alone. In the profile of `vehicles-slice`, assembly without copies fell from 1.8% to 0.7%,
  but applying an append, which now encodes it, rose from 0.6% to 1.2%.
- **A wrong guess** was that cheaper table lookups would show in `vehicles-slice`. Publications, planning and the audit fell only from 10.4% to 8.2% of its samples.

## Comparison

Three alternating runs on an idle 32-core machine. The three loads ran at the same time on 15, 12 and 5 cores. The new build also has that day's other changes, so this isolates none of them.

| | 9b870776 | New |
|---|---|---|
| `small-appends`: thousands of appends per CPU-second | 118, 139, 148 | 151, 160, 151 |
| `ackP99Ms` | 471, 460, 459 | 452, 438, 445 |
| `vehicles-slice`: thousands of appends per CPU-second | 37.2, 38.0, 40.5 | 41.6, 47.3, 41.6 |
| `steadyAckP99Ms` | 380, 326, 321 | 412, 376, 425 |
| `crashStallMaxMs` | 1,672, 1,667, 1,650 | 2,544, 2,286, 2,501 |
| 200,000 slow segments, first 70 s: cores | 1.08, 0.91, 0.87 | 0.29, 0.28, 0.29 |
| Worst p99 of its 10 s intervals, ms | 507, 437, 421 | 263, 261, 265 |
| Slowest takeover after a restart, ms | 652, 622, 610 | 1,256, 1,136, 1,106 |

The takeover is slower than in 9b870776, probably because sparse checkpoints now leave a log of up to 30 s. The cause of the higher p99 and crash stall of `vehicles-slice` is not isolated.

## Remains

- **Write amplification** is 5.4 during compaction: 1.3 for the log, 2.0 for packs and their merges, 1.0 for chunks and 1.1 for tables. Reaching 4 needs one of the rewrites to go.
- **600,000 segments** exceed the row cache. On a starved machine the node acknowledged 1,300 to 56,000 of the 60,000 appends a second. The client's default buffer of 512 MiB holds over a million tiny appends, which is more
  than its request timeout of work, so they timed out. With a buffer of 64 MiB, five minutes had no failure, and a p99 of up to 61 s. A limit by the rate of acknowledgements would remove the need for that setting, but
  must not block writers in an outage. It was [built later, and reverted](../bugs/bug-small-appends-time-out-in-buffer.md).
- **`three-years-slow` failed its limit on garbage** at 93482207, with a ratio of 1.67 between the last two days against 1.1. Its samples have 1 to 15 marked chunks, and one of the last day has 44. Tables and objects met
  their limits, and the failure precedes the checks of requests. It was [traced later](three-years-slow.md).
