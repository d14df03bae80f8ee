# Missed targets that no simulation shows

Two known issues got a simulated test, which met the target and was therefore not kept. The simulation has the emulator's latencies and no CPU time, and these runs had no witness.

| Known issue | Target | Simulated runs | Result |
|---|---|---|---|
| The takeover of 50,000 slow segments | 1 s | Four takeovers with a hint, of 8 to 102 live log chunks | 333 to 450 ms, and 313 to 528 ms with 400 segments |
| The p99 of `store-brownout` | 550 ms | One container at 0.3 MB/s, under that workload's three faults for 300 s; one run | 458 ms, and 274 ms without the faults |

We infer that CPU time causes the first miss. The second may need it too, or the load of other containers. Throttling was not simulated.

`workloads/slow-segments.json` has the first case. In one run of 748fda27 without an AOT cache, in which all processes shared two cores, its four takeovers took 3.2, 4.4, 9.0 and 10.9 s.
That run was stopped after 7 minutes, during its check of the store, so it has no report.
