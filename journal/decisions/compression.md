# Compression and storage classes

## Problem

Storage was $2,176,000 of the fleet's $2,241,000 a month, and nothing was compressed. The targets were a ratio of 2.9 on Protobuf and 7.5 on JSON, no loss of MB per CPU-second on
telemetry, at most 3% more CPU time on incompressible data, no further round trip in a random read, and $230,000 a month.

**The CPU target on telemetry is missed by half.** No design meets it on the node, and the one that could meet it in the client costs more dollars. A replay of 700 MB/s is unverified. The other targets are met.

The default level has [since changed](compression-level.md).

## Measurements of the library

The data is 291,067 J1939 CAN frames of CSS Electronics (MIT licence), as length-delimited Protobuf (6.9 MB) and as JSON lines (20.7 MB). *Plain* is the file in order, like one vehicle's segment.
*Mixed* is the benchmark's appends of 256 bytes to 48 KiB from random offsets, like a segment of many writers. zstd-jni 1.5.7-9 ran on direct buffers; each time is the best of three in thread
CPU-seconds a GB, on a shared machine. Ratios are exact, and times vary by about 20%.

| Unit | Level | Protobuf: plain, mixed | Compress, decompress | JSON: plain, mixed | Compress, decompress |
|---|---|---|---|---|---|
| 256 bytes | 1 | 1.22 | 31, 5.3 | 1.99 | 22, 9.2 |
| 2 KiB | 1 | 1.93 | 9.5, 3.6 | 4.14 | 6.7, 2.9 |
| 8 KiB | 1 | 2.74 | 5.4, 2.1 | 6.06 | 3.4, 1.6 |
| Each mixed append | 1 | 2.88 | 4.0, 1.5 | 7.14 | 3.2, 1.4 |
| 64 KiB | 1 | 3.30, 3.04 | 3.9, 1.6 | 9.87, 8.25 | 2.3, 1.0 |
| 256 KiB | -1 | 3.25, 3.04 | 3.5, 1.6 | 8.51, 6.99 | 1.8, 0.8 |
| 256 KiB | 1 | 3.44, 3.18 | 3.6, 1.3 | 11.23, 8.77 | 1.7, 0.7 |
| **256 KiB** | **2** | **3.72, 3.44** | **4.1, 1.4** | **10.99, 8.78** | **2.2, 0.7** |
| 256 KiB | 3 | 3.71, 3.45 | 4.5, 1.4 | 10.41, 8.53 | 2.4, 0.8 |
| 256 KiB | 6 | 3.82, 3.58 | 19, 1.4 | 11.64, 9.37 | 9.2, 0.8 |
| 256 KiB | 9 | 3.95, 3.65 | 34, 1.5 | 12.05, 9.88 | 18, 0.8 |
| 256 KiB | 15 | 4.23 | 251, 1.4 | 14.88 | 241, 0.8 |
| 1 MiB | 1 | 3.65, 3.41 | 3.3, 1.2 | 11.74, 9.07 | 2.3, 1.0 |

The plan was level 1 on the existing checksum blocks of 64 KiB. Level 2 on 256 KiB stores 12% fewer bytes of Protobuf for about the same time. Blocks of 1 MiB gain 3% to 7% more, but a random read would
decompress for 1.3 ms, and one corrupt byte would lose 1 MiB. Part of their gain on mixed data is also an artifact: random windows of a small file overlap.

## Where to compress

A TB that is kept for two years costs $552 in Standard and $96 in Glacier Instant Retrieval, divided by the ratio. One CPU-second a GB costs $0.011 a TB at $0.04 a core-hour. So 1% of the ratio is worth
25 CPU-seconds a GB even in the cheaper class, and **the ratio of the final chunks decides everything**. Only the chosen option was built. The others are computed from the table above for mixed
Protobuf, and from an earlier run in which appends 3.3 times smaller saved a node 2.3 s a GB. Every option must decompress once, to verify.

| Where | Ratio | Added s/GB: client, node | Dollars a TB: Glacier, Standard | Added to an append |
|---|---|---|---|---|
| Nowhere | 1 | 0, 0 | 96, 552 | |
| Java client, each append, kept as sent | 2.88; 1.93 for appends of 2 KiB | 4.0, -0.8 | 33.4, 192; 49.9, 286 | 0.02 ms for 2 KiB |
| Node, before the log, each segment's part of a commit | 2.88 to 3.18 | 0, about 3.5 | 30.2 to 33.4, 174 to 192 | 4 ms of the event loop for a chunk of 750 kB |
| Every extent of a checkpoint, blocks copied by compaction | Up to 3.44; 8% less for extents of 60 kB | 0, about 4.7 | 28.0 to 30.3, 161 to 174 | None, but the log stays in memory longer |
| **Segment chunks only** | **3.44** | **0, 5.5 less smaller uploads; measured 7.4** | **28.0, 161** | **None** |
| The checkpoint, and again at level 9 in compaction | 3.65 | 0, about 41 | 26.8, 152 | The same as for the checkpoint |
| Segment chunks only, at level 9 | 3.65 | 0, 35 | 26.7, 152 | None |

- **The client** is the only option that lowers the node's CPU time, so only it could meet the CPU target. It moves that time to the user's other machines, helps no gRPC or Kafka client, and stores 19% more bytes, or 78%
  more with a vehicle's appends of 2 KiB. That is $21,000 to $86,000 a month for the fleet in Glacier Instant Retrieval, against $320 for the nodes' 11 cores. Compressing on the wire may still pay where traffic between zones is billed.
  That is independent of the stored format, and was not measured.
- **Compressed packs** would save about 0.8 s a GB of transfers. A slow segment's extents are then small, so compaction should compress them again, which costs 5.5 s. Copying blocks instead needs blocks of variable logical size.
  Raw packs hold an hour of ingest, or $124 a month. They also keep pack rows and their accounting unchanged, and bytes that expire in a pack are never compressed.
- **Level 9** is the cheapest in dollars, by $5,000 a month in Glacier Instant Retrieval. It is a setting and not the default, because it limits a core to 30 MB/s, and loses money on short retention.

## Random reads in one round trip

Compressed blocks have no computable position. The options were:

| Option | Cost |
|---|---|
| Read the index, then the blocks | A second round trip: 110 ms on cold data |
| The index in the extent's row | 245 entries for 64 MB, in a row of 125 bytes |
| Fixed stored size for each block | zstd cannot fill a given output size |
| **Interpolate, and store the greatest error** | About 12 bytes a row for even data, 6 more for each seek point, and up to half a block of unneeded bytes on each side |

The blocks and their index entries are fetched in parallel, as the checksums of a raw extent already were. With data that alternates too often for 32 seek points, only the unneeded bytes grow.
An entry has its own position and size, not the end of its predecessor, so that a corrupt entry loses one block.

## Safety

- The checksums cover logical bytes, so they also check the decompressor.
- Each block is decompressed from the very buffer that is uploaded. The checksums of the results are combined and compared with that of the input, which compaction computed while it verified the input. A failure
  makes the extent raw. The simulation's defective compressor and two mutants cover that.
- The mutant without a checksum of decompressed blocks survived 300 seeds, presumably because few of the simulation's corrupt responses hit a compressed block and still decode. A unit test and the fuzzer catch it.
- The decoder gets exactly the block's length as its output space, and only one frame with the current magic number, which keeps out zstd's decoders of obsolete formats.

## Incompressible data

Compressing random blocks would cost 0.23 s a GB, or 3.7% of a node, before the copy that gathers them. A sample of 4 KiB a block, and every 32nd block in full, costs 0.03 to 0.05 s a GB for chunks from 200 kB on.
The full blocks find repetitions that are too distant for a sample. An extent without a compressible sample takes the old path, without a copy.

## Memory

A compressed copy exists beside its input. A checkpoint must not wait for memory, since it is what frees the log. Without memory it therefore sends the run to a pack, and compaction compresses it later. Storing it raw would have been permanent.

The first version held compaction's reservation until the upload ended. That capped compaction at a fixed budget although its backlog had given it more memory, and `CompactionBacklogTest` failed. The reservation now lasts only for the computation.

## Packs that hold their own index

The encoding refers to no segment: it describes any byte stream by a block size, seek points and an index, and the footer permits it in a pack. A pack of tiny extents can thus become one compressed stream in the order of segment ids,
with its encoding in the pack's single row, and with extents at logical positions of that stream. Compressing each by itself would give 1.2 to 1.9. That needs one more tagged field in the footer, and no change to segment chunks.

## Storage classes

No fixed prefix selects segment chunks, so a lifecycle rule cannot move only them. The class is set on the PUT, which also saves the fee of a transition. It travels with the content buffer, like the checksum, so that no decorator of the store can drop it.
The default stays Standard: other stores lack the classes, and retrieval fees depend on the user's reads.

## Runs

Unless noted, a run is one node's share of `fleet-slice` (8 containers, 1,250 segments, 47 MB/s, 15 s of warmup and 40 s of load), without faults, history or an AOT cache. No run had a violation.
**The machine was overloaded throughout:** its load average was 47 to 100 on 32 cores, and up to three runs shared four cores with other builds. The new build also held other unreleased changes.

| Run | New | 9b870776, alternating |
|---|---|---|
| Protobuf: ratio | 3.453 in all three | 1 |
| Protobuf: MB per CPU-second | 66.3, 62.6, 63.5 | 123.8, 122.6, 131.9 |
| Protobuf: p99 of an acknowledgement, ms | 286, 310, 305 | 286, 310, 299 |
| Protobuf: peak RSS, MB | 1,416, 1,391, 1,392 | 1,330, 1,138, 1,247 |
| Protobuf: write amplification | 2.1 | 2.8 |
| Incompressible: MB per CPU-second | 118.0, 102.6, 111.7 | 116.5, 116.4, 128.3 |
| Replay of two Protobuf segments by one reader, MB/s | 139, 180 | 141 (invalid run) |

- The incompressible runs are 8% worse on average, but cannot resolve 3%. To isolate compression, a later build ran simultaneously with level 2 and with level 0: 23.32 against 22.88 CPU-seconds (both invalid), 23.80 against 23.24, and 21.42 against 21.75.
  That is +1.9%, +2.4% and -1.5%; the microbenchmark predicts 0.5%. Level 0 still copies the samples, so this slightly understates the cost.
- The replays were limited by the machine, since the old build was as slow. They say nothing about 700 MB/s.
- JSON with `GLACIER_IR` had a ratio of 8.68, in a run whose timing was invalid. Only 56% of the stored bytes were cold: after one minute, the chunks of most segments are below 2 MB.
- The whole workload, with four nodes, 187.5 MB/s, history and moves, had a ratio of 3.456. Its timing was invalid, because four cores could not carry it.
- On MinIO, `smoke` with the Protobuf had a ratio of 2.75 for its 84 MB of small chunks, and a node refused to start with `GLACIER_IR`.
