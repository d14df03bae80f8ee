# Derived checksums, and what remains of a node's CPU time

The target for `fleet-slice` was 1.25 times the MB per CPU-second of 1519fd35. **It is missed: the one change that was kept gains 1% to 3%.**

## The account

async-profiler sampled a quarter slice at fd33aaf6 on a busy machine, from the start of the load to the end of settling. The figures are shares of 15.5 s of samples, for 2.8 GB.

| Part | Share |
|---|---:|
| Kernel: sending to the store and to clients | 19% |
| Kernel: receiving | 6% |
| Kernel: sleeping and waking | 7% |
| Compilers | 8% |
| CRC32C: appends 1.0, log PUTs 1.0, checkpoints 1.7, compaction 0.9, tails 0.2 | 5% |
| Copies: into the log chunk 1.3, tails 0.8, frames that span two reads 0.5 | 3% |
| Cluster agent | 4% |
| Samples for compression | 1% |
| The rest: no class of the project has 1%, besides the loops and carriers, which include Netty's and the JDK's frames | 47% |

The rest is cold code. A check of two response headers takes 2.4 µs, and interface dispatch alone has 3%. The target needs a fifth of the whole, which is more than all checksums, copies and compilers together.

## Derived checksums

The node has verified each append's CRC32C, and the log header stores it. The checksum of a log PUT is now combined from those, and so are the block checksums of a checkpoint's extents. Of an append that crosses a block boundary,
only the part before the last boundary is read, and the rest follows by subtraction. [An earlier estimate](../decisions/direct-chunks.md#not-built) had assumed that such an append is read whole.

- A multiplication modulo the polynomial now takes 16 integer multiplications and four table lookups, instead of 32 dependent steps.
- A chunk whose appends average under 1 KiB is still read. That threshold is calculated, not measured.
- A byte that changes in memory after its verification no longer gets a valid checksum from these passes. A store that verifies checksums refuses the upload instead, and the node repeats it. That stall was not tested.

In profiles of half a slice, the two passes fell from 3.2% of the load's samples to 1.9%. Six runs of it, with two nodes and four moves, each beside the other variant on a 32-core machine:

| Variant | MB per CPU-second | `ackP99Ms` |
|---|---|---|
| fd33aaf6 | 176, 184, 190, 187, 182, 194 | 326 to 336 |
| With derived checksums and the [new level](../decisions/compression-level.md) | 182, 193, 197, 187, 189, 197 | 328 to 341 |

The runs show 3%, and the profiles explain only 1%. Two builds also differ by their training runs, so the smaller figure is the safer one.

## What other changes took back

A third variant in those runs had all changes up to the derived checksums, including the first pacing of uploads. It stored 176, 180, 190, 185, 186 and 189 MB per CPU-second, or 3.5% less than the second row.
Its `ackP99Ms` was 350, 356, 358, 382, 396 and 343, so **it exceeded the limit of 350 in four runs**. With compressible payloads, it stored 91 to 99 at a p99 of 340 to 410.

The cause of the p99 was not isolated, and two runs on a busy machine did not show a difference. In their profiles, the later windows of large uploads had 6% and 7% of the load's samples with pacing, against 4% without.
Settling took 11 s instead of 4 to 5.

## The compiler, a third time

In the load, compilers had 13% of the samples, code of C1 8%, and the interpreter with its adapters 6%. So warm-up looked like the largest removable part, and the JVM's policy gave three reasons:

- A method that the training only inlined stays interpreted for 20,000 calls (`Tier0ProfileDelayFactor`).
- One that did not reach C2 in the training stays at tier 2 for 50,000 calls. Code that runs once for each commit has about 3,000 calls in the training.
- The cache has no profiles of lambda classes, since the JVM generates them again when it assembles the cache.

Seven variants ran side by side, six times, in the same setting. All were valid, without violations. *Named classes* is a throwaway tool that replaced the lambdas in the node's jars.

| Variant | MB per CPU-second | Median | CPU-seconds before the load |
|---|---|---:|---:|
| **Unchanged** | 191, 197, 200, 203, 201, 201 | 200 | 26 to 33 |
| B: a seventh of the tier 3 thresholds in the training, and no delay at tier 0 | 189, 191, 196, 199, 187, 189 | 190 | 44 to 52 |
| B, with a fifth of the tier 4 thresholds in the training, and `ProfileMaturityPercentage=2` | 182, 193, 186, 192, 191, 182 | 189 | 38 to 47 |
| B, with 50 s of training instead of 20 | 189, 189, 189, 188, 189, 192 | 189 | 46 to 51 |
| Both | 187, 197, 190, 200, 203, 198 | 197 | 40 to 45 |
| B, with named classes | 185, 196, 194, 199, 202, 196 | 196 | 48 to 56 |
| All of these | 186, 195, 193, 195, 202, 198 | 195 | 47 to 61 |

**Every variant is worse**, and starts more slowly. The guess was that cold code suffers from its tier. It seems to wait for memory in any tier, but this machine has no hardware counters to confirm that.
Named classes gain up to 3% over B, only while a node warms up, which does not pay for rewriting bytecode in the build.

## What would reach the target

Only a combination of levers that were rejected for their costs, none of which was measured again:

| Lever | Earlier gain | Cost |
|---|---|---|
| [`vmsplice` with Reno](../decisions/polling.md#sending-without-a-copy-again) | 9% | Nothing with TLS; overrides the operator's congestion control |
| [Direct chunks from 2 MB](../decisions/direct-chunks.md) | 2% to 4% | Three times the objects |
| Checkpoints of 30 s | 1% to 6% | 650 MB, and twice the log in a takeover |
| A node on one core | Up to 18% | A limit on its throughput |
