# Where a node's CPU time goes

The target for fleet-slice is 1.75 times the MB per CPU-second of 29861ca. **It is missed.** In one simultaneous, profiled pair of
quarter slices ([node-cpu.md](node-cpu.md)) on a shared machine, 29861ca stored 125 and the new code 136, with a p99 of 242 and 245 ms
and 2,365 and 2,399 PUTs a GB. The gain is larger with many clients ([commit-schedule.md](../decisions/commit-schedule.md)).

Four more quarter workloads ran at the same time on that machine, once and without a profiler. All were valid, with 0 violations.
The targets are scaled by 162 / 200.

| Run | Per CPU-second | Target | `ackP99Ms` | PUTs per GB |
|---|---|---|---|---|
| fleet-slice, 29861ca | 162 MB | | 243 | 2,368 |
| fleet-slice | 173 MB | 284 | 243 | 2,404 |
| many-clients | 127 MB | 211 | 243 | 2,389 |
| small-appends | 143,700 appends | 162,000 | 414 | 19,734 ($100 a TB) |

## Method

async-profiler sampled `cpu-clock` every millisecond, with kernel stacks, from the start of the load to the end of settling. Nodes had AOT
caches. A sample belongs to its thread kind or system call, or else to its innermost frame in a known package. Shares are scaled to the process's
CPU time, of which about 15% had no samples. Each column is one run, in CPU-seconds per GB. The first three are from a shared machine
at different times, and have no moves. The last two are the steady load on separate machines, at 25 MB/s.

| Part | Quarter slice, e1a485d | New | Saturated, new | 32 remote clients, e1a485d | New |
|---|---|---|---|---|---|
| Kernel: sending to the store | 1.10 | 1.22 | 1.09 | 0.70 | 0.65 |
| S3 client | 0.83 | 0.64 | 0.25 | 1.42 | 1.10 |
| Kernel: receiving | 0.45 | 0.54 | 0.38 | 0.65 | 0.46 |
| Listener, decoding, replies | 1.59 | 0.51 | 0.23 | 6.58 | 1.81 |
| Event loops: unattributed | 0.47 | 0.50 | 0.11 | 1.57 | 1.17 |
| JIT compilation | 0.71 | 0.48 | 0.18 | 1.38 | 1.32 |
| Admission, state machine, commit | 0.41 | 0.47 | 0.22 | 0.91 | 0.87 |
| Kernel: other sending | 0.30 | 0.36 | 0.21 | 0.88 | 0.64 |
| Kernel: epoll, eventfd | 0.33 | 0.36 | 0.10 | 2.38 | 1.12 |
| Store scheduler, retries, health | 0.14 | 0.34 | 0.12 | 0.41 | 0.67 |
| Virtual threads: scheduling, unattributed | 0.53 | 0.31 | 0.13 | 1.69 | 0.76 |
| Log chunk assembly | 0.25 | 0.28 | 0.24 | 0.38 | 0.37 |
| Checkpoint uploads | 0.24 | 0.25 | 0.20 | 0.35 | 0.26 |
| Heartbeats, controller, ZooKeeper | 0.25 | 0.24 | 0.02 | 0.47 | 0.44 |
| Tails | 0.33 | 0.20 | 0.08 | 0.83 | 0.46 |
| Compaction | 0.17 | 0.19 | 0.20 | 0.03 | 0.03 |
| Queries | 0.09 | 0.10 | 0.01 | 0.67 | 0.62 |
| Table merges, level 0, journal | 0.13 | 0.09 | 0.12 | 0.04 | 0.05 |
| Deriving rows | 0.11 | 0.09 | 0.17 | 0.14 | 0.11 |
| Status calls, metrics | 0.07 | 0.06 | 0.01 | 0.05 | 0.04 |
| Garbage collection, VM threads | 0.07 | 0.06 | 0.14 | 0.13 | 0.16 |
| Collection, audit, retention | 0.09 | 0.05 | 0.04 | 0.06 | 0.04 |
| Total | 8.65 | 7.35 | 4.24 | 21.74 | 13.16 |

"S3 client" includes the checksum of log PUTs. Settling is 19% of the first column and 24% of the second.

## Why the target is missed

- **Bytes.** Each is written 2.6 times and read back 0.6 times. Sockets, copies and checksums take about 2.8 s of the 4.6 s a GB that the target
  allows on this machine. Even a saturated node, whose caches are warm, needs 4.2. It accepted about 1,000 MB/s on four cores, with its
  four loops evenly used.
- **Cold code.** The rest is flat: no Java method has 1%. A `TreeMap` removal takes 7 µs once in each commit. Only fewer, larger batches
  reduce that, and they cost latency that the p99 target does not leave.
- **New work** took back part of the gain: the store scheduler, bucket health, hedges (690 GETs a GB instead of 430), and separate sockets for replies and tails.
  The loops' samples in user space fell by a third, but those in the kernel did not fall.

## Smaller steps

These are known from profiles or event counts only. Each is below the noise of a comparison.

| Step | Evidence |
|---|---|
| A store request is written inline, straight to its socket | The S3 client fell from 0.77 to 0.64 s a GB |
| Timers above 500 ms are rounded to shared deadlines | The timeouts of 400 store connections had fired 45 times a second |
| A status uses the live log's running total | The walk of the log took 0.04 s a GB |
| Training has more writers, appends and clients | Compilers took 1.55 s in the window instead of 1.8. That work moves to start-up |
| A writer's row is derived from one array | Growing its two builders had been a fifth of the derivation |

Not built, each estimated at about 1%: a response parser of our own, the log PUT's checksum from those of its appends, and block checksums from the same.

## JVM options

Eleven variants ran at the same time on an idle 32-core machine, three times. That was too many: the first round timed out, and the variants
that started last were invalid or failed in the others, probably for lack of memory. These are the runs of the first six, in MB per CPU-second.

| Variant | Runs | Decision |
|---|---|---|
| Defaults | 204, 199 | |
| Without huge pages | 195, 189 | Kept |
| Without `AlwaysPreTouch` and `MetaspaceSize` | 201, 195, with 260 MB less RSS | **Deleted** |
| Without compact object headers | Both runs failed, for an unknown reason | Kept: the heap estimates assume them |
| Without the inlining limits | 160, 154 | Kept |
| Inlining limits of 120, 1000 and 9 | 195, 194 | Rejected |

One undisturbed run without eager compilation gave 173, and one with a fifth of the tier 4 thresholds in training 174; their other runs gave 41 and 40.
`SkipTier2IfPossible`, `ParallelGCThreads` and Netty's three properties have no valid run, and stay.
