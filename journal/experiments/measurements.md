# Superseded and comparative measurements

[performance.md](../../docs/performance.md) has the current figures. These runs explain how far they can be trusted. Times are in ms.

## Before the [validity fixes](benchmark-validity.md)

| Run | Result |
|---|---|
| `fleet-slice` on e81ac7b, alternating with the baseline | 189 (invalid), 174 and 217 MB per CPU-second against 42, 46 and 44; p99 342, 242 and 241. Without AOT caches, 181 |
| With TLS | 127 twice. A third run exceeded its 165 s timeout |
| `small-appends` | 110,313 appends per CPU-second, p99 324 |
| `saturation` at 1,000 MB/s | p99 332, 343, 312 and 304 at 282, 259, 269 and 298 MB per CPU-second. A fifth run and one at 1,100 MB/s fell behind and were stopped |
| `hot-container` | The move stalled for 933, and for 3,484 in an invalid run |
| Planned stall p99 | `zombie` 483 and 411 (both invalid), `history` 546, `purge` 422, `rolling-restart` 611 and 540 (invalid), and 720 without AOT caches |
| `history-takeover` with 58 million chunks | One run lost a port before its read-back; its repetition had a takeover p99 of 523 |
| `fleet-one-machine` (invalid) | p99 304; stalls of 501, 784 and 2,353 |
| 60 simulated nodes, before handoffs waited for a new node | A rolling restart took 440 handoffs for 256 containers |

## The congested network without damping

Each run with damping (as of 0c4391f) was concurrent with one of 9e07973, on 12 overloaded cores. That commit also writes more bytes to the store.

| Scenario, from second 15 | Build | Failovers of live nodes | Handoffs | MB sent by clients | Highest p99 in the last 30 s |
|---|---|---|---|---|---|
| `burst`: 63 MB/s for 20 s; 3,600 MB in total | Damped | 1, 0, 2 | 12, 4, 7 | 3,782, 3,684, 3,774 | 1.9, 2.9, 3.1 s |
| | 9e07973 | 10, 8, 3 | 41, 40, 16 | 4,186, 4,444, 3,842 | 101, 75, 31 s |
| `slow-node`: one node can send 3 MB/s; 2,700 MB | Damped | 2 | 3 | 2,782 | 4.2 s |
| | 9e07973 | 5 | 6 | 2,836 | 18.9 s |
| `slow-bucket`: 0.25 to 1.5 MB/s a node for 40 s; 2,700 MB | Damped | 3 | 7 | 2,801 | 6.6 s |
| | 9e07973 | 8 | 19 | 3,029 | 5.0 s |

## A slower machine looked like a regression

On 0cb26fc, `saturation` at 1,000 MB/s had a p99 of 1,024 and 3,690, at 215 and 202 MB per CPU-second. The first guess was the smaller
memory pool, but a run with the former sizes between those two had 1,667 and 214. `hot-container` stalled for 2,623 and 2,009 on that machine.
On another machine, alternating at 900 MB/s, eb8712b had 279, 245 and 203 (invalid: generator and emulator late), and 67b4400 had 258, 268 and 265.

## Other runs after the fixes

All were valid and had no violation.

| Commit | Planned stall p99 | Other figures |
|---|---|---|
| 0cb26fc | `zombie` 548 | Takeover p99 613, crash stall 621, silent stall 2,892 |
| 67b4400 | `history` 676, `purge` 518, `rolling-restart` 483 and 624 | `replay` 729 MB/s; `purge` 31,172 chunks a second, takeover p99 753, slowest removal 656 |
| a97bf6b | `takeover-storm` 402 | Takeover p99 526 |

On 3c22bb5, `zombie` reported a planned stall equal to its silent stall, 2,791. Handoffs to the restarted node used to come at second 22.
They now wait 5 s, which probably puts them within 5 s of the pause at second 30. The run's logs were not kept, and the statistic was not changed.

A second run, with logs, reported 2,947 and showed an overlap with another fault than the guessed one. Three handoffs to a readmitted node took 445 to 493 ms
in second 100, and the workload cut that node off from the store in second 102. The longest of the other planned stalls was 503.
# Measurements on a dedicated machine

A 32-core AMD EPYC virtual machine that ran nothing else, on a host with other tenants. Each commit was built with
`bin/epochstore train`, and each run is `bin/epochstore bench WORKLOAD.json --report r.json` on default settings.
Cells list all three runs in order. Times are in ms.

## Store faults, on bde43e70

Unmodified workloads, run in rotation. All 15 runs were valid, at the full rate, with 0 violations and 0 unexplained takeovers.

| Field | store-throttled | store-brownout | consumer-restart | slow-bucket | zonal-log |
|---|---|---|---|---|---|
| `ackP50Ms` | 153, 153, 153 | 145, 145, 145 | 115, 115, 115 | 133, 134, 133 | 27.1, 26.9, 27.3 |
| `ackP99Ms` | 371, 365, 380 | 403, 398, 405 | 201, 201, 201 | 1639, 1890, 1497 | 64.2, 61.9, 66.2 |
| `ackMaxMs` | 788, 876, 632 | 763, 734, 796 | 297, 340, 333 | 3840, 5210, 3744 | 612, 509, 653 |
| `steadyAckP99Ms` | 371, 365, 380 | 238, 240, 238 | 201, 201, 201 | 239, 240, 241 | 57.2, 56.7, 60.4 |
| `readerCatchUpSeconds` | | | 1.4, 1.2, 1.3 | | |
| `crashStallMaxMs` | | | | | 582, 477, 597 |
| `peakStoreConnections` | 289, 289, 288 | 464, 465, 465 | 290, 289, 289 | 350, 341, 330 | 841, 857, 881 |
| `takeovers` | 0, 0, 0 | 2, 3, 2 | 0, 0, 0 | 0, 0, 0 | 20, 11, 11 |
| `requestDollarsPerTB` | 10.7, 10.7, 10.7 | 150, 149, 149 | 330, 330, 330 | 12.6, 12.7, 12.6 | 37.4, 37.3, 37.3 |
| `peakNodeRssMB` | 1288, 1276, 1322 | 894, 918, 885 | 872, 872, 866 | 1329, 1321, 1273 | 1416, 1412, 1421 |
| `mbPerCpuSecond` | 195, 214, 200 | 19.6, 19.4, 19.2 | 17.1, 17.3, 16.6 | 203, 197, 183 | 94.8, 97.8, 91.0 |

Every run meets its workload's targets, except the third of zonal-log: a steady p99 of 60.4 against 60.
With several buckets, `peakStoreConnections` is the sum of their peaks. takeover-storm was not run.

## 29861ca against d76d4489

The commits alternated. fleet-slice is unmodified. hot-container is shortened from 25 s to 8 s of load, with its move at 4 s,
so it cannot show a backlog that takes longer to build. All 12 runs were valid, at the full rate, with 0 violations.

| Field | fleet-slice, 29861ca | fleet-slice, d76d4489 | hot-container, 29861ca | hot-container, d76d4489 |
|---|---|---|---|---|
| `mbPerCpuSecond` | 163.9, 166.7, 169.6 | 169.9, 171.1, 158.3 | 248, 303, 267 | 282, 267, 276 |
| `appendsPerCpuSecond` | 20278, 20630, 20987 | 21022, 21166, 19590 | 406, 497, 437 | 463, 437, 452 |
| `ackP50Ms` | 134, 134, 134 | 134, 134, 134 | 270, 266, 272 | 274, 273, 269 |
| `ackP99Ms` | 243, 246, 243 | 242, 241, 242 | 848, 637, 690 | 684, 595, 633 |
| `plannedStallP99Ms` | 386, 431, 399 | 306, 330, 326 | 952, 858, 834 | 834, 980, 821 |
| `putsPerGB` | 2358, 2356, 2358 | 2413, 2419, 2418 | 402, 413, 403 | 359, 363, 371 |
| `getsPerGB` | 336, 328, 314 | 510, 483, 504 | 123, 122, 119 | 281, 283, 277 |
| `requestDollarsPerTB` | 12.0, 12.0, 12.0 | 12.4, 12.4, 12.4 | 2.1, 2.1, 2.1 | 1.9, 1.9, 2.0 |
| `peakNodeRssMB` | 1465, 1860, 1732 | 1326, 1286, 1345 | 1581, 1461, 1353 | 1205, 1220, 1240 |
| `settleSeconds` | 7.7, 7.1, 7.6 | 6.1, 4.6, 4.8 | 2.5, 2.5, 2.5 | 3.8, 3.8, 4.1 |

CPU efficiency shows no gain: the ratio of fleet-slice's medians is 1.02, and the ranges overlap. RSS and fleet-slice's planned
stall are lower. GETs per GB are 1.5 and 2.3 times as high. The virtual CPUs waited for the host for 95, 35 and 85 s in the
rounds of 29861ca, and 46, 44 and 47 s in those of d76d4489. small-appends and replay were not run.

# The performance page at d2f7c6d8

Later runs replaced these sections. "Now" in them means the code of that time.

## Main job

Three runs of `fleet-slice` at f0bfdfae (with 47059859 reverted) alternated with three at 9b870776, which has no [witness](../../docs/witness.md), probes, read checksums or compression.
Each run acknowledged 187.5 MB/s on four nodes. The score omits ZooKeeper, which now takes 6 to 7 CPU-seconds beside the nodes' 55 to 59.

| Figure | Target | 9b870776 | f0bfdfae | Result |
|---|---|---|---|---|
| `mbPerCpuSecond` | 2 times 9b870776 | 162, 168, 165 | 204, 205, 192 | **Missed**: 1.23 times, by the medians |
| `ackP50Ms` | | 170, 170, 171 | 203, 203, 204 | |
| `ackP99Ms` | 350 | 282, 284, 286 | 323, 323, 325 | Met |
| `putsPerGB` | 2,500 | 2,543, 2,534, 2,526 | 1,793, 1,795, 1,796 | Met |
| `getsPerGB` | 1,800 | 4,458, 4,455, 4,336 | 1,403, 1,459, 1,480 | Met |
| `peakNodeRssMB` | 2,048 | 1,392, 1,302, 1,358 | 1,234, 1,270, 1,242 | Met |
| `plannedStallP99Ms` | | 397, 456, 449 | 439, 388, 396 | |
| `requestDollarsPerTB` | 10 | 14.6, 14.5, 14.4 | 9.6, 9.6, 9.6 | Met |

The following are single runs of the same commits. The first three ran at the same time, each with one node's share of its workload for 30 s and without moves, which lowers the scores.

| Workload | Target | 9b870776 | f0bfdfae | Result |
|---|---|---|---|---|
| `many-clients`, MB per CPU-second | 2 times | 115 | 167, with a p99 of 336 | **Missed**: 1.44 times |
| `fleet-slice` with `--tls` | 1.7 times | 107 | 124, with a p99 of 350 | **Missed**: 1.16 times |
| `fleet-slice` with [CAN frames](../../docs/storage-cost.md#measurements) | No lower than 9b870776, which does not compress | Not measured | 86 | **Missed** |
| `saturation`, at full size on 4 cores | 1,600 MB/s with a p99 of 500; 1,000 with compaction | Not measured | 995 with a p99 of 14,600; 709. The run was invalid, because the generator was late | **Missed** |

With 32 clients on separate machines, a node stored 83, 76 and 98 MB per CPU-second, against 52, 46 and 61 with gRPC and without the commit tick.
The kernel has about 39% of a node's CPU time and the compilers 6%. [The rest](thread-handoffs.md#the-account) is spread over many small parts.

## Latency and cost

A shorter [commit interval](../../docs/internals.md#commit-interval) lowers the latency of appends, and costs more PUTs. For a p99 below 230 ms on S3 Standard, set `commit-interval: 50ms`.

These are single runs of one node's share of `fleet-slice` (8 containers, 46.9 MB/s, no moves), on a busy machine without AOT caches. They last 30 s, so the PUTs of settling weigh twice as much as in a full run.

| `commit-interval` | `ackP50Ms` | `ackP99Ms` | `putsPerGB` | `requestDollarsPerTB` |
|---|---:|---:|---:|---:|
| `50ms` | 127 | 203 | 4,742 | 24.8 |
| `80ms` | 150 | 244 | 3,344 | 17.7 |
| `110ms` | 196 | 303 | 2,775 | 14.8 |
| Default | 225 | 343 | 2,243 | 12.1 |

## A degraded store

| Workload | Target | Figures | Result |
|---|---|---|---|
| `store-throttled` | p99 450; maximum 1,500 | 371, 365, 380; 788, 876, 632 | Met |
| `store-brownout` | p99 550; maximum 1,500 | 403, 398, 405; 763, 734, 796. An earlier build once had 1,588 | Met |
| | 512 store connections | 464, 465, 465 | Met |
| `consumer-restart` | p99 300; catch-up in 5 s | 201, 201, 201; 1.4, 1.2, 1.3 s | Met |
| `slow-bucket` | Steady p99 350; maximum 6,000; no failover | 239, 240, 241; 3,840, 5,210, 3,744; none | Met |

## Zones, slow nodes and outages

These are single runs, two at a time on 14 to 18 cores each. `zonal-log` and `zone-outage` are from df3235aa, and the others from 6bdd76f4.
The first two shared a contended host: their virtual CPUs waited 860 s in a run of 293 s, so the effects of the host and of the code are not separated. At c89ac7a3, also on a contended host, `zonal-log` had
a p50 of 37, a steady p99 of 146 and a crash stall of 925, and `zone-outage` a steady p99 of 200. A pair of runs at 6bdd76f4 has no report, because a timeout of 240 s ended it during the final checks.

| Workload | Target | Figures | Result |
|---|---|---|---|
| `zonal-log` | $45 of requests a TB | $44.0 | Met |
| | p50 35; steady p99 70; crash stall 1,000 | 103; 345; 1,124 | **Missed** |
| `zone-outage` | Silent stall 4,000; planned stall p99 500 | 3,277; 417 | Met |
| | Steady p99 150 | 407 | **Missed** |
| `gray-failure` | p99 1,000; maximum 8,000; 48 takeovers | 410; 2,077; 22 | Met |
| `store-outage` | Maximum 35,000; no unexplained takeover | 32,916; none | Met |

## Overload

A single run of `overload` at 6bdd76f4, on 10 cores beside another job. The node had one core, and was offered 300 MB/s. It sustained that rate with a p99 of 570, so this run did not saturate it.

| Target | Figure | Result |
|---|---|---|
| Compaction keeps pace | Its backlog peaked at 1.2 GB | Met |
| Throughput within 10% of its peak | 297 to 305 MB/s, in periods of 15 s | Met |

An earlier run with compressible payloads, on a shared machine and without an AOT cache, did saturate the node, and **missed** the second target: 175 to 204 MB/s before the
[pacing](../../docs/garbage-collection.md#backlog) began, then 104 to 179 in periods of 5 s. Its backlog stayed at 1.4 to 2.1 GB.

## Takeover

The first two are single runs at 6bdd76f4 on 16 cores, and the last ran once on a shared machine. A stall is the slowest append near a move, so it cannot be much below the steady p99.

| Workload | Target | Figure | Result |
|---|---|---|---|
| `takeover-storm` | Planned stall p99 450 | 422 | Met |
| `rolling-restart` | 450 | 501 | **Missed** |
| `hot-container`, shortened to 8 s | 750 | 834, 980, 821 | **Missed** |
| Three of four nodes crash, with 256 containers | Stall 3,000 | 3,619 | **Missed** |

A takeover makes no LIST, and `TakeoverCostTest` [bounds its round trips](../../docs/takeover.md#bound) at any size of history.

## Many segments

Three runs alternated with three at 9b870776. `vehicles-slice` had 12 cores, and `small-appends` ran beside it on 15.

| | Target | 9b870776 | Now | Result |
|---|---|---|---|---|
| `vehicles-slice`: `appendsPerCpuSecond`, thousands | 2 times | 37.2, 38.0, 40.5 | 41.6, 47.3, 41.6 | **Missed**: 1.10 times, by the medians |
| `steadyAckP99Ms` | 400 | 380, 326, 321 | 412, 376, 425 | **Missed** |
| `tailDeliveryP99Ms` | 600 | 379, 325, 320 | 399, 370, 415 | Met |
| `crashStallMaxMs` | 3,000 | 1,672, 1,667, 1,650 | 2,544, 2,286, 2,501 | Met |
| `peakNodeRssMB` | 6,000 | 1,733, 1,668, 1,721 | 1,633, 1,682, 1,889 | Met |
| `small-appends`: `appendsPerCpuSecond`, thousands | 2 times | 118, 139, 148 | 151, 160, 151 | **Missed**: 1.09 times |
| `ackP99Ms` | 450 | 471, 460, 459 | 452, 438, 445 | Met in two runs |

On 16 cores, [commands on 100,000 empty segments](../../docs/cli.md#many-segments) of `dev --profile s3-standard` took 12 s to create, 6 s for `info`, 26 s for `retention`, 13 s each for `export` and `seal`, and 14 s to delete.

## Against the peer

The peer is s3stream, AutoMQ's storage library, unmodified at commit `1d16e88a`; Epochstore is at 764ecec, shortly before 0.1.0.
Each system ran as one process on 4 cores of a shared
32-core AMD EPYC virtual machine, against the emulator with `s3-standard`. Both had the same append sizes, skew, open-loop rate, warmup
and window, with a quarter of the segments read live. Three runs of each alternated, and every byte was read back from the store
without a mismatch. A single figure is the worst of the three. [The journal](peer-comparison.md) has the settings and other runs.

| | MB (small appends: thousands) per CPU-second | p50, ms | p99, ms | PUTs per GB | Request dollars per TB | Peak RSS, MB | Generator CPU-seconds |
|---|---|---|---|---|---|---|---|
| **A quarter of `fleet-slice`, 46.875 MB/s** | | | | | | | |
| Epochstore | 188, 178, 191 | 131 | 242, 242, 242 | 2,370 | 12.1 | 1,384 | 21.5 |
| s3stream, 10 ms batches | 62, 61, 62 | 152 | 248, 251, 238 | 2,109 | 10.8 | 13,438 | 0.8 |
| s3stream, 250 ms (its default) | 131, 127, 125 | 336 | 493, 489, 502 | 170 | 0.9 | 13,350 | 1.0 |
| **A quarter of `small-appends`, 25 MB/s** | | | | | | | |
| Epochstore | 142, 140, 135 | 181 | 321, 325, 325 | 22,506 | 113 | 1,198 | 53 |
| s3stream, 10 ms | 50, 47, 46 | 177 | 289, 357, 287 | 3,676 | 18.7 | 13,417 | 0.9 |
| s3stream, 250 ms | 57, 59, 57 | 477 | 707, 687, 705 | 232 | 1.2 | 13,358 | 0.9 |
| **`saturation`, highest rate tried with p99 under 500 ms** | | | | | | | |
| Epochstore, 800 MB/s | 259, 259, 254 | 152 | 272, 275, 269 | 1,563 | 7.9 | 1,973 | 55 |
| s3stream, 10 ms, 500 MB/s | 212, 208, 205 | 285 | 410, 451, 469 | 225 | 1.1 | 13,365 | 0.5 |

| The CPU time covers | Epochstore | s3stream |
|---|---|---|
| Log writes, deferred uploads, log deletion, compiler, garbage collector | Yes | Yes |
| Receiving appends and sending to readers over sockets | Yes | No: it is called in-process, without Kafka |
| Writer deduplication, durable metadata, cluster membership | Yes | No: its metadata is in memory |
| Compaction | Of every byte | No. One pass added 3.7 CPU-seconds per GB on `fleet-slice` |
| Generator | No. Its column includes the client and the checker | No. Its column is pacing and comparison, on the same 4 cores |

Where Epochstore loses:

- **Request cost.** s3stream has one log for a node, and Epochstore one for each container. Against 250 ms batches, Epochstore pays 13 times as
  much on `fleet-slice`, and over 90 times as much on `small-appends`. Against 10 ms batches, it pays 1.1 and 6 times as much, and 7 times at saturation.
- **Latency with many light containers.** On `small-appends`, 10 ms batches had the lower p50 in every run, and the lower p99 in two.
- **Bytes written.** Epochstore writes 2.6 to 3.1 bytes for each appended byte, and s3stream 2.0 to 2.4 before its compaction.

On another machine, with Epochstore's JVM options and no subscribers for s3stream, three alternating runs of 0.1.0 gave 121 to 127, against 58 to 63
at 10 ms and 102 to 104 at 250 ms: ratios of 2.0 and 1.2.

s3stream's RSS is a pre-touched 12 GiB heap, not a requirement: with a 1.5 GiB heap, one `fleet-slice` run at 250 ms gave 129 MB per CPU-second in
1,857 MB. The saturation rates hold for that workload's 15 s; Epochstore finishes its compaction afterwards, and s3stream starts none.

## Compression

These runs are one node's share of `fleet-slice`: 8 containers, 1,250 segments and 47 MB/s for 40 s, without an AOT cache. They ran on four overloaded cores of a shared AMD EPYC machine,
so compare CPU figures only within a row. The ratios do not depend on the machine. The project includes no vehicle data; give `bench` your own with [`payloadFile`](../../docs/benchmark.md#workload-fields).

| Payload | `compressionRatio` | MB per CPU-second | The same, before compression was added |
|---|---|---|---|
| CAN frames as Protobuf | 3.45 | 63 to 66 | 123 to 132 |
| CAN frames as JSON lines | 8.68 | Not measured | |
| Incompressible | 1.00 | 103 to 118 | 116 to 128 |

Of the last row's difference, sampling explains about 1%. Decompression takes 0.7 to 1.4 CPU-seconds a GB, so a replay of 700 MB/s needs up to one more core.
[The journal](../decisions/compression.md#runs) has every run.

## Prefix consumers

A run of `prefix-consumers` with a warmup of 10 s and a load of 35 s, on ten cores, had a delivery p99 of 402 and an acknowledgement p99 of 404.

# A contended host at bc162809

The runs that were meant to describe the release got a slow host. Builds took 263 and 328 s instead of about 95, and the virtual CPUs waited 185 to 1,896 s in each of six rounds, instead of at most 31.
`fleet-slice` ran alone, and alternated with 9b870776, which fell to a third of its usual score too. No time remained for another machine, or for `vehicles-slice` and `small-appends`.

| `fleet-slice`, all valid | MB per CPU-second | p50 | p99 | Dollars a TB |
|---|---|---|---|---|
| 9b870776 | 50.0, 54.8, 53.6 | 203, 187, 187 | 352, 310, 310 | 14.0, 14.3, 14.3 |
| bc162809 | 71.6, 68.9, 66.9 | 236, 237, 237 | 378, 377, 388 | 9.8, 9.8, 10.1 |

The others ran two or three at a time, on 9 to 20 cores each. None that finished had a violation. 9b870776 did not run them, so they do not separate the host from the code.

| Workload | Outcome | p99 | Maximum |
|---|---|---:|---:|
| `rolling-restart` | Valid, with a planned stall p99 of 7,528 | 3,580 | 7,528 |
| `gray-failure` | Invalid: late generator and emulator | 4,551 | 9,609 |
| `zone-outage` | The same | 3,996 | 8,335 |
| `store-throttled` | The same | 22,528 | 26,755 |
| `store-brownout` | The same | 19,300 | 23,855 |
| `hot-container` | The same | 38,896 | 39,584 |
| `zonal-log`, `takeover-storm`, `store-outage` | No report: a timeout of 330 s ended their final checks | | |
