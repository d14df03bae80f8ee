# The inherited log stalls a hot container after its move (open)

- **Found by** the workload `hot-container`; see [the latency account](../experiments/latency-account.md#the-inherited-log-of-a-hot-container).
- **Symptom.** The new owner of a container that ingests 400 MB/s serves normally for over a second. Its appends then stall, beyond the target of 750 ms.
- **Cause.** It reads the inherited log back within the recovery budget, 64 MB for each checkpoint and two at a time. We infer that its own log waits behind those checkpoints until the append budget is full.
- **Workaround.** `recovery-memory: 384MiB`, or more containers.
- **Tests.** `HotContainerMoveTest.inheritedLogStallsNoAppendWithTheDefaultRecoveryMemory`, an expected failure. The other test of that class passes, and differs only in the recovery memory.

Each row is one simulated handoff with the emulator's latencies and no CPU time. The tests have the first row.

| Segments | Inherited log, MB | Slowest append with 128 MiB, ms | With 384 MiB |
|---:|---:|---:|---:|
| 2 | 492 | 1,557 | 535 |
| 2 | 416 | 1,358 | 607 |
| 16 | 232 | 691 | 691 |
| 16 | 200 | 727 | 727 |

**Wrong guess.** A log above the recovery memory does not suffice. Sixteen equal segments upload their checkpoints faster, and the append budget then outlasts the inherited log.
The stalls of up to 5 s on real processes were not reproduced.
