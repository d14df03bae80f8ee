# JVM options

In the first profile with the Netty transport, compiler threads had about a third of a node's samples. A benchmark run lasts 80 s,
so it pays for compilation that a node of several days amortizes.

These are local, single runs of a quarter of fleet-slice (see [node-cpu.md](../experiments/node-cpu.md)). The six variants of a table ran at the
same time, on 16 reserved cores of a busy machine. Compare rows within a table only.

| Variant | MB per CPU-second | C2 threads, s |
|---|---|---|
| Defaults | 69.0 | 7.5, without threads that exited |
| A: huge pages, pre-touched heap, one thread in each pool | 82.5 | 10.0 |
| B: A with `FreqInlineSize=50`, `InlineSmallCode=500`, `MaxInlineLevel=5` | 95.7 | 2.5 |
| A with 20 times the tier 4 thresholds | 71.9 | 3.6 |
| A with `CompileThresholdScaling=0.1` | 54.4 | 28.7 |
| A with C2 for checksums and digests only | 81.1 | 0.04 |

| Variant | MB per CPU-second |
|---|---|
| B | 103.6 |
| C: B with fewer loop optimizations | 103.3 |
| C with tier 4 after 1,000 calls | 105.6 |
| C with tier 4 after 400 calls | 104.4 |
| C with tier 4 after 1,000 calls, and inlining limits of 25, 250 and 3 | 100.6 |
| C without tiers, compiling after 500 calls | 106.5 |

The inlining limits of B and huge pages were adopted. The second table is within the noise.

- Lower thresholds were expected to move compilation into the warmup. They made many more methods eligible instead.
- Higher thresholds leave methods in profiling code, which costs more than compiling them.
- `TieredStopAtLevel=1` gained nothing: 73.3 against 71.6, on contended cores.
- The gain of the inlining limits shrank from 16% to 6% once the signer and the append path had less code.

## AOT cache

Each row is one pair of quarter slices that ran at the same time on 4 cores. Compare within a row only. "Eager" is
`AOTCompileEagerly` with `SkipTier2IfPossible`.

| A | B | MB per CPU-second: A, B | Compiler seconds in the window: A, B |
|---|---|---|---|
| No cache | Cache | 157.6, 171.4 | |
| Cache without profiles | Cache | 142.2, 156.0 (both invalid) | |
| Cache | **Eager** | 170.8, 173.8 | |
| Cache, logging compilations | **Eager** | 160.6, 167.4 | 2.1, 1.3 |
| `SkipTier2IfPossible` alone | **Eager** | 162.2 (invalid), 168.2 | 1.7, 1.2 |
| No cache | **Eager**, both at c0c3c10 | 158.3, 170.9 | 2.7, 1.3 |

The gain comes from the profiles, with which few methods pass through the slow profiling tier. Compilers now take about 8% of the
window's CPU time, against 15% without the cache. Part of that work is not saved, but done at start-up, before the window. A node
that has run for hours gains nothing.

- The cache depends on the exact JDK build, so it is created at installation and not shipped. Training in every build would
  add over a minute, so a checkout trains before its first local benchmark.
- **Bug:** training failed about every second time. Both nodes had one output name, and the node that started later replaced
  the other's file.
- The first training was an ordinary benchmark with a restart. It took 94 s on 4 cores, and missed the settling. The command takes 73 s.
- picocli's class files are too old for the cache, and the command classes that depend on them are excluded too.

## What the inlining limits cost

The limits are `FreqInlineSize`, `InlineSmallCode` and `MaxInlineLevel`. All variants compile eagerly, and each cell is one run.

| Figure | **50, 500, 5** | 120, 1000, 9 | JVM defaults |
|---|---|---|---|
| Quarter slice, MB per CPU-second (two pairs) | 171.7; 162.6 | 170.0 (first pair) | 117.7 (second pair) |
| Its CPU seconds outside compilers and collector | 14.8; 15.3 | 14.0 | 15.0 |
| A quarter of `small-appends` for 30 s, appends per CPU-second | 164,586 | 178,536 | 153,620 |
| `saturation` at 450 MB/s, MB per CPU-second (invalid: the generator was late) | 246 | 254 | 229 |

The second row estimates the cost to a long-running node at 2 to 6%. A pair without eager compilation gave 14% (16.1 against
14.1 s). The medium limits look better for CPU time, but their one [rolling restart](handoff-latency.md) had a takeover of
1,165 ms, so they await more runs.

## Garbage collector

| Collector | MB per CPU-second, against the parallel collector beside it | Peak RSS, MB |
|---|---|---|
| Serial | 152.6 against 152.9 | 1,033 against 1,161 |
| G1 | 152.8 against 149.8 | 1,208 against 1,027 |
| ZGC (neither with the cache, which ZGC cannot use) | 122.6 against 136.7 | 1,381 against 1,074 |

The parallel collector stays. The serial one gained 2% on the quarter of `small-appends`, but raised `ackP999Ms` from 368 to 423.

`AlwaysPreTouch`, [since deleted](../experiments/cpu-account.md#jvm-options), moves the heap's page faults to start-up, for virtual machines on which they cost seconds per GB. It makes about
300 MB resident that a lightly loaded node would not use. Its own gain was not measured.

## More compilation in advance

A node spends about a tenth of a 40 s run in its compilers, and another tenth in the interpreter and in unoptimized code. Training with a tenth of the compilation thresholds
makes a node compile more methods while it starts. Each cell has three runs of the lean quarter slice of [polling.md](polling.md), in MB per CPU-second.

| Inlining limits | Default training | Training with `CompileThresholdScaling=0.1` |
|---|---|---|
| **50, 500, 5** | 178, 195, 207 | 160, 177, 181 |
| 120, 1000, 9 | 170, 187, 190 | 156, 173, 177 |
| JVM defaults | | 132, 141, 143 |

Every variant is worse, and the lower thresholds add 10 CPU-seconds to the start. The time of the loops and carriers rose too, probably because short profiles give worse code.

Three more variants ran once, simultaneously on a busy machine, where the defaults gave 132. Training with lower thresholds for tier 3 alone gave 126, later profiling in the node 133,
and ten times the tier 4 thresholds in the node 112.
