# Design review of the harness

| Finding | Change |
|---|---|
| `SegmentTrace` held the rules, and also computed payloads and write times, with its own bisection | `ExpectedRange` does that with `BinarySearch`, and has its own test |
| Three collections travelled together to `SuffixMatcher`, and were copied into a fourth type for the trace file | One record, `UnverifiableAppends` |
| `FaultDriver` also retried moves, built emulator rules and attributed remote faults | `ContainerMoves`, `StoreFaultRules` and `RemoteFaults` |
| `FaultLog` had separate lists of active and finished faults, and `TargetSelector` kept fault times too | One list in `FaultLog`. `TargetSelector` keeps only reservations |
| Host results were merged by copying `ClusterResult` | `ReportMerger` takes them with the shards |
| `LocalBenchmark` was configured through three setters | `BenchmarkOptions` |
| Core allocation and its retry had no test | `CoreAllocationTest` |
| An unused method and counter, and needless `public` | Removed |

Left as it is:

- `cluster` holds process control and the partition proxies as well as the cluster. A split would make their package-private types public.
- `LocalCluster` keeps its setters, because they apply to the nodes that start later.
- `LocalBenchmark` sets the JVM's AWS credentials for the emulator. A command runs only one benchmark.
