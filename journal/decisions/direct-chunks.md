# Writing each byte fewer times

**Problem.** fleet-slice wrote each byte 3.03 times and read it 1.03 times, although its load is skewed. Only 22% of the bytes
bypassed the packs. Another 0.23 was rewritten because nearly every partial chunk absorbed the small chunk before it, here the warmup's.

## Measured

A quarter of fleet-slice ([node-cpu.md](../experiments/node-cpu.md)) on commit `57cddda`, with the constants of `CheckpointSettings`,
`CompactionSettings`, `ExtentGrouper` and `Compactor` replaced for each variant. All seven ran at once on an otherwise idle 32-core virtual
machine, three times. Every run was valid, with no violation and an `ackP99Ms` of 254 to 263. The other columns are medians.

| Variant | MB per CPU-second | Written, read | PUTs, GETs per GB | Dollars per TB | RSS, MB |
|---|---|---|---|---|---|
| 1. Direct chunks from 8 MB | 158.0, 149.7, 150.4 | 2.98, 0.99 | 2,358, 926 | 12.23 | 1,033 |
| 2. Row 1, merging small chunks only four at a time | 165.5, 155.6, 157.7 | 2.76, 0.77 | 2,343, 460 | 11.97 | 1,039 |
| 3. Row 2, 256 segments in a compaction batch instead of 32 | 167.7, 155.0, 156.9 | 2.76, 0.76 | 2,325, 433 | 11.87 | 1,091 |
| **4. Row 3, direct chunks from 2 MB** | 173.7, 156.4, 160.8 | 2.57, 0.57 | 2,376, 418 | 12.12 | 1,104 |
| 5. Row 3, direct chunks from 1 MB | 174.3, 162.7, 162.7 | 2.46, 0.47 | 2,439, 415 | 12.43 | 1,038 |
| 6. Row 3, checkpoints at 256 log chunks or 30 s | 170.4, 164.6, 161.5 | 2.71, 0.72 | 2,299, 395 | 11.72 | 1,766 |
| 7. Row 4, checkpoints at 256 log chunks or 30 s | 174.8, 165.1, 163.5 | 2.50, 0.50 | 2,347, 380 | 11.96 | 1,754 |

Row 2 gains 4%, row 3 only requests, and row 4 another 1 to 4%. We had expected far more from larger buffers. But under a Zipf
distribution the share of bytes above a size grows only logarithmically: each doubling of the buffer moves 5 to 7% more of them.

Half of fleet-slice with four moves, one local run each, with the profiler:

| Row | MB per CPU-second | Takeover p99 | Planned stall p99 | Garbage age |
|---|---|---|---|---|
| 4 | 126.7 | 523 ms | 431 ms | 13 s |
| 7 | 124.1 | 500 ms | 402 ms | 26 s |

## Decisions and their costs

- **Checkpoints stay small.** Doubling them gains 1 to 6% without moves and nothing with them. It costs 650 MB, doubles the garbage age
  (once 43 s), and doubles the log that a takeover reads.
- **Row 2 is partly deferral.** The benchmark settles twice, so no segment reaches four small chunks. In a model of the rule with 1,024 evictions, a slow
  segment's bytes are written 5.9 times instead of 7.2, and it has at most 9 small chunks instead of 7.
- **Direct chunks stay small for the whole retention period.** In 55 s of the quarter slice (`bench --series`), row 3 wrote 25% of
  the bytes as 31 direct chunks, and row 4 44% as 152. With the rest in 64 MB chunks, that is 26 against 75 objects per retained GB: three
  times the extent rows, deletions and audit pages. Two years are then 28 million chunks a container, and takeover is measured to 58 million.
  Merging them later would spend the saved write again. A segment at the fleet's mean rate has 0.5 MB in a checkpoint, and still gets
  64 MB chunks.
- **2 MB is the smallest size that costs a replay nothing.** A whole chunk takes one GET, and 4 MiB of a large one take two, for the bytes
  and their checksums. In simulated time with cold latencies (`ReadAheadBenchmark`), one reader gets 763 MB/s from 64 MB chunks, 763 from 6 MB, 793 from
  2 MB, and 259 from packed extents of 0.4 MB.

## Not built

- **Large appends straight to a segment chunk.** The log would have to reference a chunk, which format 1 cannot express, and an
  acknowledgement would wait for an intent and two PUTs. No append of fleet-slice or `saturation` exceeds 48 KiB, and
  `hot-container` already writes each byte 2.03 times.
- **Compaction from memory.** A packed extent waits for minutes, while the memory holds 20 s of a node's ingest. Only the settling
  of a short benchmark would gain.
- **Deriving block checksums from the appends' checksums.** Blocks do not start at append boundaries, so the appends that cross one,
  which hold half of the bytes, would be read anyway.

## A bound on the number of objects

This replaces the threshold of 2 MB, which left a container of the fleet 4.3 times the necessary chunks (`-DlongRun=small-chunks`; the limit is 2).
The last two columns are from `-DlongRun=saturation`, the first with the parameters of a quarter of fleet-slice.

| Rule | Relative chunk count | Direct bytes at 47 MB/s | At 1,600 MB/s |
|---|---|---|---|
| Threshold of 2 MB | 4.34 | 44% (above) | 32% |
| Each checkpoint keeps its mean chunk above 34 MB | 2.17 | | 0.1% |
| The same, and a [sparse pack evicts only if that frees it](compaction.md) | 1.48 | | 0.1% |
| **A token bucket keeps the node's mean chunk above 36 MB** | 1.42 | 26% | 14% |

- A fixed threshold of 8 MB would pass that scenario, but ten equal segments just above it leave eight times the necessary chunks.
  One of 32 MB is safe, but by calculation it makes under 15% of fleet-slice direct.
- A direct chunk between packed extents costs two objects, since it ends a compacted chunk. Hence the hysteresis.
- On a shared machine, the third write of a byte with its read and checksum took 1.0 CPU-second a GB, of the node's 7.6. The 18% of the
  bytes that lost their direct chunks thus cost 2.4%, and more as the rest of the node gets cheaper.
- Checkpoints now start at 192 log chunks, so that a container on a 90 ms tick reaches its 15 s. At 47 MB/s, table PUTs fell from 56 to 37
  per GB and journal PUTs from 99 to 75, together with larger compaction batches. The direct share did not change. The effect on the CPU was not measured alone.
