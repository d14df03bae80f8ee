# Baseline

The baseline is commit `47452172472d`, the first complete version that does the main job from start to finish. It is
untuned: it uses the AWS SDK's HTTP client, protobuf byte strings, a fixed 100 ms commit interval and no hedging. Later
versions are measured against it.

From a fresh clone with JDK 17 as the default, `bin/epochstore demo` and `mvn verify` pass on it.

## fleet-slice

`bin/epochstore bench workloads/fleet-slice.json`, three runs on an otherwise idle 32-core AMD EPYC virtual machine.
Each was valid, sustained 187.5 MB/s and had 0 violations, leaked objects, missing objects and takeover LIST requests.

| Figure | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| `mbPerCpuSecond` | 42.9 | 42.0 | 40.5 |
| `ackP50Ms` | 141 | 140 | 141 |
| `ackP99Ms` | 262 | 263 | 269 |
| `plannedStallP99Ms` | 621 | 607 | 623 |
| `takeoverP99Ms` | 897 | 916 | 925 |
| `putsPerGB` | 2,375 | 2,379 | 2,372 |
| `getsPerGB` | 974 | 1,001 | 984 |
| `writeAmplification` | 2.96 | 2.97 | 2.97 |
| `peakNodeRssMB` | 1,897 | 2,120 | 2,021 |

Run 2 exceeded the memory limit of 2,048 MB.
