# The speed of Kafka producers

**Problem.** A producer with default settings got 8 MB/s, the p99 was over 230 ms above a native append's, and a node took 329 MB/s instead of 500.

## The bound of a default producer

It has five requests in flight, each with one batch of 16 KiB for each of 32 partitions: 2.56 MB. A request is answered after the slowest of 8 containers, and after the earlier requests. By the emulator's latency model:

| Schedule | Time for five requests | Bound |
|---|---|---|
| The tick of 160 ms; a round takes one or two | 160 to 320 ms | 8 to 16 MB/s |
| One PUT of 320 KB for each container and round | 104 ms | 25 MB/s |
| A PUT for each container and request, five times as many | 95 ms | 27 MB/s |

The tail of 8 PUTs dominates, so committing each request at once would gain little. A container instead writes early when a connection's window is full, within a second allowance of 200 commits a second.

## Measurements

71e84674 and the new code ran alternately, three times each, on an idle 32-core machine with three nodes at once. The new code had early commits, the shorter first batch and the wait for the budget, but not yet the protection of paused connections.
Rates are over the wall time.

| | Before | After |
|---|---|---|
| Default settings, MB/s; its tools and the emulator shared two cores | 8.6, 10.1, 10.7 | 13.6, 13.8, 12.8 |
| Its PUTs a second | 45, 49, 49 | 114, 112, 111 |
| 10 MB/s with batches of 1 MB: p50 | 240, 228, 231 | 147, 142, 153 |
| Its p99 | 697, 669, 724 | 288, 284, 293 |
| Its PUTs a second | 18, 19, 18 | 26, 26, 26 |
| Six producers with requests of 16 MB, MB/s | 265, 321, 295 | 326, 326, 309 |
| Six producers with requests of 8 MB and batches of 256 KiB | 214, 260, 234 | 324, 331, 314 |
| Their answers `KAFKA_STORAGE_ERROR` | 540, 362, 722 | 37, 29, 7 |

A default producer thus reaches half of its bound, and pays 2.3 times the PUTs for 1.35 times the bytes. With four cores of a busy machine it reached 17 MB/s at 137 PUTs a second.

## What each change did

These are single runs on a busy machine.

- **Early commits alone** lowered the median at 10 MB/s from 251 to 184 ms, and left the p99 at 550. The guess had been that a full window causes the tail.
- **The tail was the first batch of each partition.** A producer with large batches visits its partitions over many seconds. Each visit waited for a lookup of the name, the writer's generation, the tail and the producer's state, of which each
  read can wait for a commit. The generation's commit already proves ownership, and any later change fences it, so the reads are now unconfirmed. With that, the p99 was 293 ms.
- **Connections resumed together and overdrew the append budget.** A refused batch ends its generation, and costs its producer five requests and a backoff. A batch now waits up to 2 s for the budget. Its gain was not measured alone.
- **Paused connections evicted each other**, because their retained input counted as stalled. With 12 producers of 16 MB requests and slow checkpoints, marking them as waiting lowered the evictions from 34 to 10, and the rate from 46 to 37 MB/s,
  at a load average over 100. A [later review](../experiments/dependency-review-0.3.md#errors-of-a-saturated-node) traced the others.

## Why 500 MB/s is missed

The node uses 8.2 CPU-seconds a GB: 3.5 on its event loops, 3.5 on carriers and 0.9 in the compiler. The Kafka layer's own methods are roughly a tenth of a profile, so fewer copies or checksums there would not close the gap.
The append budget mostly holds 400 to 700 of its 906 MB while producers wait, probably because compression and compaction take the rest of the pool, and up to half of the bytes are in packs that await compaction.
Not measured: a node with more memory, and producers that compress. Not built: reading the responses to early commits on arrival; the slowest of 8 PUTs usually ends after the deferral anyway.
