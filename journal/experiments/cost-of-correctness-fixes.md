# Cost of the correctness fixes

This compares dd8c34d9, before the fixes, with bc56cf4e, 16def045 and 8823ed08, oldest first. Later commits were not measured, and nothing was tuned.

## Method

For each comparison, both commits were built on one new 32-core AMD EPYC virtual machine that ran nothing else; its host had other tenants.
Three runs of each alternated, dd8c34d9 first, without a warmup run. Lists have every run, in order. Times are in ms.

```sh
export AWS_ACCESS_KEY_ID=epochstore AWS_SECRET_ACCESS_KEY=epochstore AWS_EC2_METADATA_DISABLED=true
bin/epochstore --version && bin/epochstore train    # once in each checkout
bin/epochstore bench workloads/fleet-slice.json --report report.json    # or workloads/zonal-log.json
```

## `fleet-slice` at bc56cf4e

Every run was valid, acknowledged 187.5 MB/s, read back 15.0 GB, and had no violation or unexplained takeover.

| Figure | Target | dd8c34d9 | bc56cf4e | Change of the median |
|---|---|---|---|---|
| `ackP50Ms` | | 133, 132, 134 | 162, 163, 163 | +23% |
| `ackP99Ms` | 250 | 239, 242, 242 | 278, 277, 277 | +14%; **now missed** |
| `ackMaxMs` | | 406, 436, 430 | 442, 458, 494 | +6% |
| `plannedStallP99Ms` | | 388, 333, 341 | 442, 440, 380 | +29% |
| `takeoverP99Ms` | | 1,658, 723, 975 | 514, 504, 461 | -48% |
| `mbPerCpuSecond` | 1.75 times 0.1.0 | 182, 196, 175 | 182, 170, 163 | -7%; already missed |
| `sustainedMBps` | | 172, 172, 174 | 175, 170, 170 | -1% |
| `putsPerGB` | 2,500 | 2,424, 2,423, 2,414 | 2,419, 2,421, 2,418 | 0% |
| `getsPerGB` | | 541, 572, 522 | 2,378, 2,473, 2,441 | 4.5 times |
| `requestDollarsPerTB` | | 12.4, 12.5, 12.4 | 13.1, 13.2, 13.2 | +6% |
| `peakNodeRssMB` | 2,048 | 1,314, 1,259, 1,271 | 1,253, 1,367, 1,341 | +6% |
| Wait for the host's CPUs, in s | | 12, 19, 177 | 2, 310, 48 | |

The added 30 ms and GETs are consistent with the [confirmation of log slots](../../docs/takeover.md#commit), but no fix was measured separately.
The CPU cost is uncertain: the ranges overlap, and the wait for the host's CPUs varied widely.

## `fleet-slice` at 16def045

dd8c34d9 ran again, on this comparison's machine. Every run was valid, acknowledged 187.5 MB/s, read back 15.0 GB, and had no violation or unexplained takeover.

| Figure | Target | dd8c34d9 | 16def045 | Change of the median | Change at bc56cf4e |
|---|---|---|---|---|---|
| `ackP50Ms` | | 132, 132, 133 | 171, 171, 171 | +29% | +23% |
| `ackP99Ms` | 250 | 241, 237, 239 | 285, 285, 285 | +19%; **missed** | +14% |
| `ackMaxMs` | | 400, 396, 399 | 508, 502, 472 | +26% | +6% |
| `plannedStallP99Ms` | | 393, 308, 379 | 458, 379, 424 | +12% | +29% |
| `takeoverP99Ms` | | 391, 432, 531 | 444, 470, 501 | +9% | -48% |
| `mbPerCpuSecond` | 1.75 times 0.1.0 | 204, 206, 203 | 162, 149, 155 | -24%; already missed | -7% |
| `sustainedMBps` | | 175, 171, 171 | 171, 170, 171 | 0% | -1% |
| `putsPerGB` | 2,500 | 2,427, 2,417, 2,421 | 2,531, 2,527, 2,530 | +4%; **now missed** | 0% |
| `getsPerGB` | | 466, 584, 563 | 4,402, 4,413, 4,451 | 7.8 times | 4.5 times |
| `requestDollarsPerTB` | | 12.4, 12.4, 12.5 | 14.5, 14.5, 14.5 | +17% | +6% |
| `peakNodeRssMB` | 2,048 | 1,241, 1,345, 1,391 | 1,276, 1,254, 1,290 | -5% | +6% |
| Wait for the host's CPUs, in s | | 15, 30, 10 | 13, 68, 13 | | |

Here the ranges of `mbPerCpuSecond` do not overlap. Those of the planned stall, the takeover and the resident set do. No fix was measured separately.

## `fleet-slice` at 8823ed08

dd8c34d9 ran again, on this comparison's machine. Every run was valid, acknowledged 187.5 MB/s, read back 15.0 GB, and had no violation or unexplained takeover.

| Figure | Target | dd8c34d9 | 8823ed08 | Change of the median | Change at 16def045 |
|---|---|---|---|---|---|
| `ackP50Ms` | | 132, 132, 132 | 171, 171, 170 | +29% | +29% |
| `ackP99Ms` | 250 | 240, 239, 238 | 286, 284, 284 | +19%; **missed** | +19% |
| `ackMaxMs` | | 447, 420, 420 | 439, 482, 526 | +15% | +26% |
| `plannedStallP99Ms` | | 386, 355, 371 | 412, 416, 438 | +12% | +12% |
| `takeoverP99Ms` | | 2,294, 899, 794 | 525, 525, 469 | -42% | +9% |
| `mbPerCpuSecond` | 1.75 times 0.1.0 | 194, 213, 204 | 160, 156, 166 | -22%; already missed | -24% |
| `sustainedMBps` | | 172, 172, 172 | 168, 170, 170 | -1% | 0% |
| `putsPerGB` | 2,500 | 2,429, 2,420, 2,425 | 2,530, 2,528, 2,534 | +4%; **missed** | +4% |
| `getsPerGB` | | 551, 573, 572 | 4,423, 4,433, 4,400 | 7.7 times | 7.8 times |
| `requestDollarsPerTB` | | 12.5, 12.5, 12.5 | 14.5, 14.5, 14.6 | +17% | +17% |
| `peakNodeRssMB` | 2,048 | 1,248, 1,302, 1,444 | 1,298, 1,391, 1,437 | +7% | -5% |
| Wait for the host's CPUs, in s | | 51, 8, 14 | 10, 15, 2 | | |

The commits after 16def045 added no cost that these runs of this workload resolve. The change of `takeoverP99Ms` is no evidence of a gain: a run has about 10 takeovers,
and the median of dd8c34d9 varied from 432 to 975 between the comparisons.

## `zonal-log` at bc56cf4e

The result is inconclusive: the host was overloaded, and three of the six runs were invalid. `ackP50Ms` was 81, 82, 67 before, and 119, 99, 97 after.

## `zonal-log` at 8823ed08

Every run was valid, acknowledged 187.5 MB/s, read back 15.0 GB, and had no violation or unexplained takeover.

| Figure | Target | dd8c34d9 | 8823ed08 | Change of the median |
|---|---|---|---|---|
| `ackP50Ms` | 30 | 27.1, 26.5, 26.7 | 71.2, 75.8, 69.4 | 2.7 times; **now missed** |
| `steadyAckP99Ms` | 60 | 57.8, 55.9, 59.6 | 250, 251, 248 | 4.3 times; **now missed** |
| `ackP99Ms` | | 63.5, 62.1, 65.1 | 263, 263, 259 | 4.1 times |
| `ackMaxMs` | | 557, 530, 542 | 931, 946, 902 | +72% |
| `crashStallMaxMs` | 1,000 | 524, 486, 518 | 841, 781, 819 | +58% |
| `plannedStallP99Ms` | | 152, 140, 145 | 110, 121, 163 | -17% |
| `takeoverP99Ms` | | 519, 551, 388 | 585, 553, 516 | +7% |
| `mbPerCpuSecond` | | 90, 104, 103 | 76, 72, 77 | -26% |
| `sustainedMBps` | | 168, 170, 169 | 157, 157, 158 | -7% |
| `putsPerGB` | | 22,617, 22,681, 22,625 | 14,404, 13,043, 14,547 | -36% |
| `getsPerGB` | | 933, 936, 936 | 14,765, 13,457, 14,963 | 16 times |
| `requestDollarsPerTB` | 45 | 37.3, 37.4, 37.3 | 34.3, 32.6, 34.5 | -8% |
| `peakNodeRssMB` | | 1,409, 1,409, 1,390 | 1,492, 1,404, 1,411 | 0% |
| Wait for the host's CPUs, in s | | 10, 23, 2 | 3, 36, 3 | |

One of the three log buckets is down for 25 of the 60 s. The added latency is consistent with the journal PUT on `s3-standard` for which a commit
without its third copy waits. No fix was measured separately, and neither was the latency without an outage.
