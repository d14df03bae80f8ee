# Health from active probes

The current rules are in [cluster.md](../../docs/cluster.md#health). [A later entry](wrong-failovers-and-size.md) changed the scheduling probe, and restored the trial for stopped appends.

## Problem

On 60 machines, a third of which had 25 to 60% CPU steal, appends waited for tens of seconds. The controller inferred health from client
traffic: a node was slow after 16 s of congestion at a low load. An empty node has no traffic, so a timer ended its exclusion, and three such nodes were excluded
again 20 s later. Four known hangs had the same cause: the controller could learn about a node only by giving it clients.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| What is compared? | A node's *sustained* latency with the median of the *peak* latencies | Like with like: nodes sample at different times, so the first to see a shared fault would be an outlier. Not built |
| Whose fault is a slow transfer? | The node retries with three other peers, and reports the fastest | One random peer: a slow node raises its peers' peaks, and so hides itself among three nodes. Not built |
| Where is scheduling measured? | On an idle thread | On the event loops or the cluster agent, where load would look like a bad machine and follow the containers. Not built |
| Which object? | A new key under `probe/`, deleted at once | One fixed key: a refused create need not upload, and MinIO's lock on it would couple all nodes. Not built |
| Where is a weight kept? | In the assignment, in steps of 10% | In the controller: an election would lose it, and the status could not show it |
| How does a slow node lose its containers? | By failover | By handoff. Built, and measured below |
| What replaces damping? | The same delay of 15 s, but derived from the probes and the backoffs, with no history or flag of its own | Nothing: the test of recurring false suspicions would see 100 failovers instead of 2 or 6 |

**The trial move stays**, at 162 lines instead of 284, although the design was to delete it. No probe sees a fault of some keys or a defect in one
container, and the simulation's `LOG_PUT_FAILURE` is such a fault. The backoff of 40 s stays as a minimum, because the probes of an empty node can miss a fault that needs load.

**One ability is gone.** Stopped appends no longer move a container, so a node that only its clients cannot reach keeps its containers. The Java client has its calls
forwarded, and the mutant `unreachable-owner-stays` shows that this alone keeps the bound. A client that neither forwards nor reports [now stalls](../bugs/bug-unreachable-node-keeps-containers.md) until an operator drains the node.

## Size

| `server/controller` | Before | After |
|---|---:|---:|
| Rules that take containers from a live node: missing heartbeats, no store, stall, overdue checkpoint, report, wrong reads, and stopped appends and congestion or probes | 8 | 7 |
| `Timer` fields | 11 | 10 |
| `Duration` constants | 20 | 16 |
| Lines | 2,150 | 2,011 |

The new package `server/health` has 8 more durations and 670 lines, of which the policy and the comparison are pure functions. So the total grew. One timer and one
constant went with the periodic refresh of committed positions, which the witness replaced.

## Cost

Each node sends 17,280 PUTs, GETs and DELETEs a day, or $0.09 at S3 Standard's prices, and as many again to log buckets. That is 0.2 PUTs a second, against about 60 of
a node in these runs. It also sends 4.5 GB a day to peers and receives them back, which costs about $0.12 if two thirds cross a zone at $0.02 a GB. The CPU time was not measured.

## Wrong guesses

- **A handoff is gentler than a failover.** It takes three calls on new connections, and a node that runs for 300 ms of each second needs up to a second for each
  round trip. Most reached their timeouts of 2 s and then fenced the owner anyway. The moves took 5 to 7 s, and one append 19 s.
- **The median protects against overload.** While three cores opened 22,500 writers, every node's store probe failed at times, and two were excluded for their
  peer probe. Transfers share the event loops, so now none counts while any probe is slow on most nodes. An [earlier padded probe](../bugs/bug-dropped-large-packets-stall-appends.md) had the same effect.
- **The first to be excluded keep their slots.** A node that had long recovered waited out its backoff, and kept a stopped node from being excluded for 26 s. That one
  had also received the first one's containers, 170 ms before its own second pause showed. A recovered node now yields, and a single long pause bars a node for 2 s.
- **Two nodes can probe each other.** With one link, a firewall in one direction failed a healthy node over (seed 16 of the cluster simulation).
- **A slow handoff target is a failed one.** An operator's move to such a node then made a healthy owner reopen at every retry (seed 758). The move is now refused.
- **A returning node's probes are current.** They still held the failures of its partition, which excluded it for 40 s.
- **The shared-fault delay slowed the failover of a zone**, which seemed to take 6 s. The harness had cut the network 3.8 s late, and the failover followed 2.3 s after that.

The changed schedules also exposed [a route that hid the owner](../bugs/bug-route-of-lost-assignment.md) and [a delay in restarts](../bugs/bug-restart-delays-add-up.md).

## Measurements

**The targets are not established.** The 6 nodes, the emulators and the generator shared 3 cores with other work, at load averages of 45 to 92 on 32 cores.
The rates were therefore far below the workloads' 120 MB/s, and the harness marked every run invalid but one. The other load decides much of the result: the
median shows it. The later builds also have the witness and compression, which the earlier one lacks. No run lost or changed a byte.

`gray-failure`, in order of time. Its targets are a p99 of 1,000 ms, a maximum of 8,000 ms and 48 takeovers. The runs at 8 MB/s had 1,000 writers and segments.

| Build | MB/s | p50 ms | p99 ms | Maximum ms | Steady p99 ms | Takeovers |
|---|---:|---:|---:|---:|---:|---:|
| Before | 30 | 293 | 2,773 | 4,911 | 2,519 | 16 |
| Probes, with handoffs | 30 | 202 | 4,436 | 19,448 | 693 | 26 |
| With failover, but no yielding of exclusions | 30 | 269 | 9,953 | 25,428 | 3,125 | 25 |
| Probes | 8 | 162 | 549 | 3,283 | 412 | 23 |
| Before (the valid run) | 8 | 170 | 876 | 1,670 | 869 | 1 |
| Probes | 8 | 314 | 5,599 | 10,543 | 1,399 | 34 |
| Before | 8 | 231 | 2,333 | 4,098 | 1,717 | 1 |
| Probes | 8 | 346 | 4,362 | 8,585 | 1,572 | 25 |

In the first run at 8 MB/s, both slow nodes were excluded about 2 s after the fault began, and their containers served 1 to 2 s later. At 8 MB/s a stopped node can still carry its
load, so the earlier build met the targets too when calm. On a starved machine the p99 was 1.2 s before the fault, and 16 takeovers at once cost more than they saved:
the new p99 and maximum were about twice the old ones, for a slightly lower steady p99. A healthy node that was descheduled twice for 0.6 s was also excluded in two runs.
The third run lost its two slow nodes to a SIGHUP from the shell that had started it.

`zone-outage`, whose targets are 4,000, 500 and 150 ms, missed all three. Its p99 was 0.4 to 1.7 s before the fault. The first two runs cut the network late. In the third, the failover began
after 2.5 s and the takeovers took 2.3 to 4.6 s. Its read-back, on the same starved cores, also excluded a node without a fault, whose takeovers took 8 s.
In the cluster simulation, which has no CPU time, an append stalls for under 4 s in each of six seeds (`ZoneScenarioTest`).

| MB/s | Containers | Silent stall ms | Planned stall p99 ms | Steady p99 ms | Takeovers |
|---:|---:|---:|---:|---:|---:|
| 30 | 48 | 11,649 | 2,312 | 1,880 | 35 |
| 4 | 18 | 8,536 | 1,236 | 1,103 | 12 |
| 2 | 12 | 9,060 | 1,305 | 1,965 | 11 |

## A returning zone failed over healthy nodes

Once other changes had shifted its seeds, `ZoneScenarioTest` showed a node of the lost zone claiming the controller's role 2 ms after it was live again. It then failed over
two healthy nodes, which had been silent for it only during its own partition. A member that has just become live now waits for the same grace period as after a change
of the controller, in which its peers' answers arrive.
