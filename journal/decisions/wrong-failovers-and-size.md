# Fewer wrong failovers, and a thousand nodes

The current rules are in [cluster.md](../../docs/cluster.md).

## Healthy nodes were failed over on a machine short of CPU

A node was slow after two pauses of 0.4 s within 2 s, unless most nodes had paused in the same 2 s. A starved host pauses its nodes at different times, so one of them often was an outlier.

`HealthScenarioTest.shortageOfCpuTimeOnAllNodesFailsNothingOver` takes 40% of the time of six nodes for four minutes, in log-normal pauses with a median of 100 ms and a maximum of 900 ms.
That distribution is a guess, not a measurement of CPU steal. All rows sample every 200 ms; the earlier probe sampled every 100 ms.

| Change | Seeds with a failover, of 12 |
|---|---:|
| None | 12 |
| A delay counts from the third pause | 5 |
| The median includes each node's third highest delay of 30 s | 0 |
| A tick that is over 200 ms late sends its heartbeat at once | 12 |
| The first and the third | 7 |
| All three | 0 |

The longer baseline does the work. The third pause stays for a node that alone is descheduled twice, which an earlier run had shown; it costs about 1 s of detection in `gray-failure`.
The late heartbeat was added for one seed that the other two still failed: a node ran only briefly between pauses, on a tick without a heartbeat, and so was silent for 2 s.
The first guess was a baseline of the highest delay. It was not built, since one long garbage collection on most nodes would hide a slow one for 30 s.

Two further causes were found in the code:

- A node whose transfer probes all timed out was excluded beyond the limit of a third, as having no capacity. Its own load can do that, and would then saturate the next node. One that still completes appends now counts against the limit.
- The write that failed a zone over did not yet count its nodes as failed. With a third excluded, the last third took all the load first. The slow nodes now return in that write.

A node that is silent for 2 s is still failed over, whatever the cause.

| Workload | Build and machine | Figures, in ms |
|---|---|---|
| `gray-failure` | dbcc0341, before these changes; idle | p99 312, maximum 1,635; 21 takeovers |
| `zone-outage` | The same | Silent stall 2,710, planned stall p99 211, steady p99 254 |
| `gray-failure` at 8 MB/s with 1,000 writers | After them; four shared cores, one valid run | p99 538, maximum 2,585; 24 takeovers, none unexplained |

Neither workload has run at its full rate since.

## Room for a lost zone

Placement cannot create room: the survivors carry the whole load however it was spread before. Refusing load above two thirds of the capacity was rejected, since it turns a possible overload into a certain one.
`cluster check` instead projects the measured CPU time onto the other zones. It does not cover memory or the network.

## Trial moves and the timed backoff stay

The design replaces both by probes. Deleting one trial had made [a bug](../bugs/bug-unreachable-node-keeps-containers.md): no probe travels the clients' path, or uses a container's keys, or carries its load.
For the same reason, an empty node cannot prove that such a fault has ended, so only time can readmit it. A probe under a container's log keys would see the simulation's `LOG_PUT_FAILURE`,
but would put foreign objects where the audit and `fsck` expect slots. It was not built.

## Size

| Cost | Before | After |
|---|---|---|
| Supervisors of a node, and visits on each tick | One for each container | One for each of its own |
| An ordinary node's heartbeat | Visits all members and containers | Visits the controller |
| A settled controller | Plans all containers every 400 ms | Reads each report once, and plans every 3 s |
| Comparison of the probes; search for a second source | For each silent member | Once for each evaluation |

A change of the assignment still costs every node a comparison of all entries. `LargeClusterTest` found three more faults. Its times are simulated, with no CPU time.

| 1,000 nodes, 4,096 containers | Start | Failover of 333 silent nodes with the controller |
|---|---|---|
| With the changes above, all starting at once | At 1.6 s after four minutes of real time | |
| Waiting nodes do not watch the registrations, writes are paced, and one node starts every 10 ms | 14.2 s | 10.7 s |
| Heartbeat polls join the session's queue one at a time | 14.2 s | 2.8 s, in 6 writes |

The changes of the second row were not measured alone. The second row cut the writes of a failover on 60 nodes from 66 to 21, at 2.5 and 2.4 s. In the second row, both standbys
had queued 333 polls before their claims, so an ordinary node won the election, and waited 5 s for its first heartbeats. The last row is one seed, and took 409 s of real time on a loaded machine.

`ClusterScaleSimulation`, which uses sockets, needs 21 file descriptors a node, and this machine allows 20,000. With 200 nodes on four shared cores it was still creating its segments after 130 s, and was stopped.

## The controller

| `server/controller` | 0.2.0 | With probes | Now |
|---|---:|---:|---:|
| Rules that take containers from a live node | 8 | 7 | 9 |
| `Timer` fields | 11 | 10 | 10 |
| `Duration` constants | 20 | 16 | 16 |
| Lines | 2,150 | 2,017 | 2,500 |

The two further rules are the trial for stopped appends, and the revocation of a container that its owner is too old to read. `server/health` has 686 lines instead of 670, and one duration and one timer thread fewer.
The controller thus grew: upgrades, the restored trial and the caches outweigh what was deleted.
