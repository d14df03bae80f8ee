# Superseded and comparative measurements

[performance.md](../docs/performance.md) has the current figures. These runs explain how far they can be trusted. Times are in ms.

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
