# JVM options

In the first profile with the Netty transport, compiler threads had about a third of a node's samples. A benchmark run lasts 80 s,
so it pays for compilation that a node of several days amortizes.

These are local, single runs of a quarter of fleet-slice (see [node-cpu.md](node-cpu.md)). The six variants of a table ran at the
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
- The gain of the inlining limits shrank from 16% to 6% once the signer and the append path had less code. Their cost to a node that
  has run for hours was not measured.

An AOT cache and other garbage collectors were not tried. The parallel collector takes about 2% of the CPU time.
