# What the witness, probes, checksums and compression cost together

Three runs of `fleet-slice` at each commit alternated on an idle 32-core machine. All were valid, with no violation. The payloads are incompressible.

| Figure | 9b870776 | 926273c1 |
|---|---|---|
| Node CPU-seconds | 77.3, 70.8, 68.5 | 85.4, 87.6, 87.0 |
| `mbPerCpuSecond` | 146, 159, 164 | 132, 128, 129 |
| `ackP50Ms` | 171, 171, 170 | 173, 174, 173 |
| `ackP99Ms` | 284, 285, 284 | 287, 291, 287 |
| `peakNodeRssMB` | 1,311, 1,314, 1,293 | 1,516, 1,361, 1,457 |

The median node CPU time rose by 23%, which is 16 CPU-seconds or about 0.06 cores for each node. ZooKeeper's CPU time is not included. The median latency rose by
2 to 3 ms. Each commit now waits for a write to ZooKeeper, which here is one server on the same machine; an ensemble across zones will take longer.

A [later profile](../decisions/polling.md#the-account) attributes the rise to the witness. These candidates were not measured alone on this machine:

- The ZooKeeper client's threads and wake-ups for each batch of the [witness](../decisions/witness.md).
- The [probes](../decisions/active-probes.md), whose cost does not depend on the load.
- The writer digests and the checksums of responses.
- The sampling of [compression](../decisions/compression.md), which cost -1.5 to 2.4% against level 0 on a busy machine.
