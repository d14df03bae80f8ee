# Heap bounds on the write path

## Problem

A writer that never advances `acknowledged_sequence` kept 4,096 offsets, 41 KB, in the row cache. Reading the write path
for the same fault found five more holders that no budget counted in bytes.

## Measurements

A temporary gRPC driver loaded one node with a 512 MiB heap, against the `s3-standard` emulator. A figure is the largest heap after a
full collection, in MiB, from one run on a busy machine. The changes ran together, so the last column is an attribution from
class histograms and the code. The append budget fell from 960 to 864 MiB between the two versions.

| Load | Before (5ea2c8a) | After | Change |
|---|---|---|---|
| 22,500 writers with 4,096 unacknowledged appends each, 32 containers | Out of memory | 178; 167 after a crash and restart | 1, 3 |
| 3 million writers opened, 256 containers | Out of memory | 239 | 2 |
| 2 million writers opened while table PUTs are held | 350 | 223 | 3 |
| The same while log PUTs are held | Out of memory | 225; 75 with change 5 and the final charges | 4, 5 |
| 320,000 `CreateSegment` calls while log PUTs are held | Out of memory | 218 at 12 KiB a call, 158 at 18 KiB | 4 |
| One-byte appends, one per message, while log PUTs are held | 318 | 112 | 4 |

The effect on throughput and latency was not measured separately.

## Changes

1. **Cached writers keep no offsets.** A duplicate's offset is read from the snapshot after the commit. Evicting by bytes
   (not built) would not have sufficed: a batch pins its writers, and 8,192 of them take 335 MB. Reading the offset before
   the batch is applied (not built) would block the queue at every reconnection.
2. **`RowCacheBudget`** limits the rows of all containers together.
3. **A publication** derives rows in pages of keys and writes several level-0 chunks, within a budget that merges share. Slicing
   the log instead (not built) needs one pass only, but rewrites a large row once for each slice.
4. **`Charges`** follow measured sizes: about 800 bytes for a batch of one append, 430 for a writer opening, 2,500 for a unary call.
5. **`OpenWriter` calls that span containers** have a budget for the replies that wait for the slowest container.

## Wrong guess

We expected change 1 to alter no answer that a test could see. If a writer's row expires while the owner still caches it, a retry now
gets `SEQUENCE_TOO_OLD`, where the cache used to supply the offset. The answer is true, and nothing is applied twice. The
simulated client retried it forever, which stalled a seed in CI.

## Not bounded for the node

Table reads in progress (8 MiB of read-ahead for a scan, 128 rows of each run for a lookup), publications under 0.5 MB and the headers
of an inherited log are bounded only for each container. A checkpoint's extent rows are covered only by the charge of its appends.
No run filled all the budgets at once, and their sum is close to the heap.
