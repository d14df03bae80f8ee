# What the fixes of format 9 cost on the main job

Three alternating runs of `fleet-slice` on 32 otherwise idle cores, against the last build of format 8. All were valid, had no violation, and met every gate.

| Build | MB per CPU-second | p99, ms | PUTs per GB |
|---|---|---|---|
| 1519fd35 | 187.5, 223.1, 198.0 | 326, 321, 322 | 1,795, 1,794, 1,796 |
| 742545a4 | 178.1, 200.6, 195.1 | 327, 327, 328 | 1,801, 1,798, 1,797 |

The median throughput fell by 1.4%, which is within the range of the earlier build. The later one was slightly worse in every pair, so a small cost is likely. The host's contention varied, with 2 to 112 s of waiting for a vCPU in a run.
The comparison includes all changes between the two commits, so it attributes nothing to one fix. [Those of a slow bucket](../bugs/bug-own-uploads-livelock-checkpoints.md) are with its bug.
