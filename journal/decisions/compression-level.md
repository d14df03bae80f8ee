# A faster default level

## Problem

`fleet-slice` with CAN frames as Protobuf stored about 80 MB per CPU-second, against 185 with incompressible payloads. The target was 1.3 times that. **It is missed: the result is 1.17 times.**

In a profile of a quarter of it, the zstd library had about 45% of the samples: three quarters for compression, and one for the decompression that verifies each block. Gathering a block, copying its frame and the checksums
together had under 2%. Contexts were already reused, a block takes three JNI calls, and no byte is compressed twice apart from the samples. So only the library's parameters could matter.

## Options

The data is that of [compression.md](compression.md), mixed as the benchmark's appends. Times are CPU-seconds a GB for compression and decompression, the best of five on a shared machine, and vary by 20% between tables.

| Parameters | Protobuf | Time | JSON | Time |
|---|---|---|---|---|
| Level 2, the old default | 3.50 | 3.5 + 1.2 | 8.73 | 1.7 + 0.7 |
| Level 1: matches from 6 bytes, 2^14 hash entries | 3.23 | 2.8 + 1.2 | 8.74 | 1.6 + 0.7 |
| Level 1, matches from 5 bytes | 3.27 | 2.9 + 1.2 | 8.48 | 1.7 + 0.7 |
| Level 1, matches from 7 bytes; 2^12, 2^14, 2^16 entries | 3.21, 3.35, 3.38 | 2.3 to 2.9 + 1.0 to 1.1 | 8.79, 8.84, 8.82 | 1.5 to 1.7 + 0.7 |
| The same with 2^15 entries, and a target length of 2; of 3 | 2.93; 2.81 | 2.5 + 0.9; 2.2 + 0.8 | 6.20; 5.68 | 1.5 + 0.6; 1.4 + 0.6 |
| Level 2, matches from 7 bytes | 3.34 | 3.0 + 1.0 | 8.72 | 2.2 + 0.8 |
| Level 2 with smaller tables | 3.41 to 3.49 | No less | 8.72 to 8.77 | No less |
| Levels -1; -3 | 3.09; 2.88 | 3.1 + 1.1; 2.6 + 0.9 | 6.95; 5.42 | 1.7 + 0.7 |

**Level 1 with matches from 7 bytes and 2^15 entries** was chosen. It is both faster and smaller than the library's level 1. This table compares it on other inputs; the last three are synthetic or the project's own files.

| Input | Ratio at level 2 | New ratio | Time at level 2 | New time |
|---|---|---|---|---|
| Protobuf, mixed | 3.50 | 3.37 | 3.9 + 1.3 | 2.9 + 1.2 |
| The same frames as CSV | 6.86 | 7.10 | 2.8 + 1.0 | 2.3 + 0.9 |
| Positions as JSON | 8.62 | 9.05 | 2.0 + 0.6 | 1.7 + 0.6 |
| Positions as fixed-width binary records | 2.51 | 2.45 | 4.3 + 1.4 | 3.0 + 1.1 |
| Prose and source code | 3.46 | 3.29 | 4.8 + 1.2 | 3.8 + 1.0 |

zstd-jni 1.6.0-1 gave the same ratios and times. Blocks of 128 KiB lose 2% and are no faster.

## Runs

Half of the workload (two nodes, four moves) ran six times on a 32-core machine, each time beside the other variants. All runs were valid, without violations.

| Variant | MB per CPU-second | `compressionRatio` | `ackP99Ms` |
|---|---|---|---|
| fd33aaf6 | 78.6, 77.1, 83.1, 80.6, 77.8, 82.7 | 3.46 | 329 to 333 |
| With this change and [derived checksums](../experiments/cpu-remainder.md) | 89.4, 87.6, 96.9, 93.8, 92.6, 95.6 | 3.33 | 326 to 334 |

The checksums account for about 1% of this workload, so the level alone gains about 16%. It was not run alone.

## Cost

- **Protobuf takes 3.8% more storage**, and JSON 1% to 4% less. Decompression is about 12% faster; a replay was not measured.
- **For long retention of binary records, this default loses money.** The fleet saves about 2.5 cores, or $70 a month. After two years it pays $4,000 a month more in Glacier Instant Retrieval, and $24,000 in Standard.
  Such a deployment should set level 2 or higher, as the guide says. The default follows the CPU target, and is no worse on average over the inputs above.

## What stands in the way

The new parameters leave the library 5.5 of 10.8 CPU-seconds a GB in these runs, and the target allows 9.6.

| Lever | Estimate | Why not |
|---|---|---|
| No verifying decompression | 1.35 times | The inputs are deleted after the upload, so a defect of the compressor would lose data |
| A target length of 3 | Nearly 1.3 times | 25% more storage for Protobuf, and 54% for JSON |
| Compressed packs, whose blocks compaction copies | 4% more | A new stored format, and 8% more storage for slow segments |
| An encoder of our own | | Its time would go to the same mispredicted branches, and Java adds bounds checks. Not built |
