# The inherited log stalled a hot container after its move

- **Found by** the workload `hot-container`; see [the latency account](../experiments/latency-account.md#the-inherited-log-of-a-hot-container).
- **Symptom.** The new owner of a container that ingests 400 MB/s serves normally for over a second. Its appends then stall, beyond the target of 750 ms.
- **Cause.** It read the inherited log back within the recovery budget, 64 MB for each checkpoint and two at a time. The waiting checkpoints took all eight slots, so its own log stayed in the append budget until that was full.
- **Fix.** Small checkpoints of the inherited log take no slot, and neither do uploaded ones that wait for them. Each covers 32 MB. See [the decision](../decisions/inherited-log.md).
- **Test.** `HotContainerMoveTest.inheritedLogStallsNoAppend`, which took 2,218 ms without the fix.

Each row is one simulated handoff with the emulator's latencies and no CPU time, before the fix.

| Segments | Inherited log, MB | Slowest append with 128 MiB, ms | With 384 MiB |
|---:|---:|---:|---:|
| 2 | 492 | 1,557 | 535 |
| 2 | 416 | 1,358 | 607 |
| 16 | 232 | 691 | 691 |
| 16 | 200 | 727 | 727 |

**Wrong guess.** A log above the recovery memory does not suffice. Sixteen equal segments upload their checkpoints faster, and the append budget then outlasts the inherited log.
The stalls of up to 5 s on real processes were not reproduced.
