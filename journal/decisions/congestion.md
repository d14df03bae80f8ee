# Recovery from congestion

The first run on 60 machines collapsed: live nodes were failed over, clients resent, and throughput kept falling. Current
rules are in [cluster.md](../../docs/cluster.md#failure-handling), and figures in [the figures of 0.1.0](../experiments/figures-of-0.1.0.md#congested-network).

## Diagnosis

We expected late heartbeats. But of 290 nodes that left the live set and returned, 257 were back within 2 s, and 189 of those
within 25 ms of a multiple of the 200 ms tick. A late heartbeat arrives at any time, whereas store health changes on ticks. So the
cause was almost certainly the store rule: with 26 buckets, one slow link for 2.2 s failed a node. Probation then kept those
nodes empty for up to 320 s, and all failovers went to the few nodes that had no slow bucket at that moment.

Loopback proxies cannot show this, since they give each connection its own queue. `harness/congested-network` puts
shared queues in a router namespace. All runs below used it on 12 cores that other work overloaded.

## Changes

These were measured together. Each has a test without real time, unless the table says otherwise.

| Problem | Change |
|---|---|
| Requests queued behind uploads counted as lost | While any request completes, a hang counts only after 6 s. The cost: a node that silently loses one bucket stalls for 6 s instead of 2.2 |
| Nothing limited repeated false failovers. The adaptive heartbeat timeout ignored the store, and an election lost it | `SuspicionHistory` damps both kinds, and the assignment carries the decision |
| A silent peer's stream was replaced every 2 s, so a slower connection could never deliver | Up to four streams stay open |
| Under CPU starvation, the controller changed eight times in 3.5 s | No claim within 2 s of another, or from a minority |
| On real machines, a node on a 20 Mbit/s link replaced and failed over the healthy controller | A congested node's claim waits 15 s |
| 42 handoff calls timed out in a run with 64 handoffs | A slow handoff pauses balancing for 8 s. Stopping it entirely would never refill an emptied node |
| The client ignored `OVERLOADED` until all earlier appends were answered, and sent its whole backlog meanwhile | It stops at once, and `SendWindow` limits the resend |
| One expired append made the client resend all others | They stay in flight |
| One connection limited a hot segment. On the test network, four carried twice as much | Bulk writers move to four more connections |
| A routing watch had to answer within 1.25 s | The timeout grows with repeated failures. Not tested |

Not built: a window that shrinks with acknowledgement latency. It cannot tell queueing from a slow store, so it needs a floor of
several MB, and with many clients the sum of those floors bounds nothing.

## The send window

The first version halved at every refusal, down to 16 KiB, and grew by a quarter a round trip. A node that waits a second for
memory refuses about eight resends in a row, so repeated refusals now send a probe and keep the limit. In one run each with a
128 MiB budget and a 5 s store slowdown, `ackP99Ms` fell from 7,209 to 4,985.

We blamed that window for a 5 s stall too, which was wrong. A container that shares its node is refused at three quarters of the
budget, just below the threshold of memory pressure, and waited for the checkpoint timer: one segment at 30 MB/s stalled for
8 s at a time. It now checkpoints at half of the budget. With the default budget, the size threshold normally comes first.

## One slow node

One of six nodes gets a quarter of its bandwidth. Load is completed work, so that node looked idle and was refilled after each
failover. Damping alone made this worse than the old code, whose failovers at least relieved the node. Single runs of 150 s:

| Policy | Highest p99 of a second | Handoffs |
|---|---|---|
| Before damping | 21 s | 6 |
| Damping | 42 s | 17 |
| A load penalty for any node that is congested for 8 s | 27 s | 30 |
| Also: a container that catches up keeps its earlier load, and its owner gets no penalty | 76 s, 41 s | 31, 24 |
| **A penalty only below 0.65 times the mean load. Failover avoids congested nodes by a quarter of the mean load, not all of it** | 20 s, 9 s | 6, 3 |

The two rejected policies were not committed. A log of each round showed that they penalized healthy nodes: all containers
checkpointed at the same moment, which raised every node's latency to 2 or 3 s. The first checkpoint is now randomized. The
slow node meanwhile escaped the penalty by receiving containers that were catching up.

A node whose inbound link alone is slow has fast commits, and is not detected.

## Other findings

- Clients logged Netty buffer leaks on the fleet. gRPC ignores the cancellation of a call whose connection has closed, and keeps
  the responses that were never requested. `NodeCallTest` reproduced such a leak; we have not shown that it was the only one.
- A rolling restart moved an 85 MB/s container three times, because a drain chose the least loaded node. A hot container
  now prefers a warm node that has already restarted.
- A CPU-starved 600-node simulation placed all containers on its first three nodes. Hundreds of joining nodes then requested
  handoffs at once, 1,750 calls timed out, and two owners were failed over. Balancing now takes at most 64 from a node at a time.
  The catch-up period also postponed the moves of idle containers, which failed the simulation's idle phase; it now needs a load.
- The next two runs of that simulation failed in the rolling restart. Successive standbys went silent and were failed over, in order
  of admission, until the process had no file descriptors left. A new standby opened 600 connections on the thread that sends
  its heartbeats. It now opens 64 a tick, and the one run since then passed. In that run, the controller's silence stalled
  appends for 6.3 s, against 3.2 s before all these changes.
- 60 processes on one machine showed one fault: the exit of every drained node was logged as a failover.

## The slow failover of a silent controller

The 6.3 s above did not recur on the same rules: 1.7 s with 100 nodes and 1.9 s with 600. Further runs with 500 and 600 nodes
showed three mechanisms. We have no log of the original run, so we cannot say which one it was.

| Mechanism | Evidence | Change |
|---|---|---|
| A standby counted suspicions that only it had, probably because it was overloaded. It then delayed its claim, and damped the cluster once elected | After a rolling restart without any failover, a new controller published damping. Silences took 17.4 and 16.9 s | A standby counts a recovery only if the controller had failed that member over |
| A member that monitors only the controller is never in the minority. When isolated, it replaced the healthy controller, and the 2 s between claims then delayed the standbys | One silence took 5.9 s and 18 takeovers for 9 containers | It waits 2 s longer, so the controller fails it over first |
| A new standby opens its connections during the failover that promoted it | 64 connections took up to 1.9 s of its heartbeat thread. On three shared cores, appends resumed 2.2 s after the claim, 4.9 s in total | 16 a tick, the controller's first |

The first was found by a run that already had the other two changes. With all three, one run with 600 nodes, at a load average of 58 to 113,
took 1.8 s for the controller and 2.2 s for a node. One node was still falsely suspected during its cold start. No change was measured alone, and
`harness/congested-network` was not run again. The rules that the controller applies to its own suspicions are unchanged.

When one of these runs exhausted its file descriptors, the controller changed 35 times. Any failed connection counts as a refusal, and a
member that had been failed over could claim at once. It now waits until the controller has no session, or its node id has registered again.

## One limit for the node's link

On 15 machines, a third could send only 120 of the 270 MB/s that they needed. Appends waited up to 70 s, and 39 handoffs timed out. `TransferLimit` existed once for each of 22 buckets. Each kept a whole pack in flight,
found that its own decrease cured nothing, and concluded that the store was slow. Nothing limited log PUTs, and up to 35% of them were hedged into the same queue.

The limit is now the node's. It also withholds permits for log chunks beyond 16 MiB in flight, and defers hedges. One node with 20 buckets behind 50 MB/s was offered 14 MB/s, and 42 MB/s for 25 s; one run each:

| | Worst p99 of a second | Backlog drained at | Requests in flight | Slowest small GET |
|---|---|---|---|---|
| Before | 43.8 s | 88 s | 476 | 1.6 s |
| After | 23.6 s | 78 s | 221 | 1.0 s |

While the log alone fills the link, a decrease still cures too little, and the baseline rises. Each bucket may always have one log PUT in flight, so that one whose PUTs hang stops no other.
A credit for the node's unacknowledged appends was not built: it cannot tell a slow store from a slow link, and would slow the recovery from an outage.

The same runs showed two more causes, which were changed without a measurement. A random first delay had spread the checkpoints of 17 containers over only 60% of their period, so they now reserve time slots.
And light tenants were read up to the level of the pool at which appends are refused, so one node refused 8,782 of them in 100 s.

In a later run, a node with 35,000 subscriptions refused 12,000 to 16,000 requests a second for a minute, and its ingest fell to a third. Each subscription had a backoff of its own, of at most 1 s. They now share
a `RetryGates` limit for each node. One for each container would have changed little, since a client has only tens of subscriptions in each. Thousands of small GETs a second also halved a node's ingest, so each now counts 64 KiB in the limit.

## A later run

Each scenario ran once, on a machine whose cores were shared with other tests. The backlog did not drain, and appends timed out. The cause was not traced.

| Commit | Scenario | Failovers | Handoffs | Highest p99 | Logged violations |
|---|---|---:|---:|---:|---:|
| dd8c34d9 | `burst` | 0 | 28 | 103 s | 24 |
| 7723278c | `burst` | 0 | 21 | 112 s | 27 |
| 7723278c | `slow-node` | 1 | 30 | 83 s | 6 |
| 7723278c | `slow-bucket` | 0 | 17 | 60 s | 12 |

The `burst` scenario was then repeated three times, once for each row, with all its processes on four shared cores. It still does not drain, and the rows differ by no more than their noise may.

| Change, cumulative | Handoffs, with the cold start's | Evicted logs | Highest p99 | Logged violations |
|---|---:|---:|---:|---:|
| One limit for the link | 58 | 50 | 114 s | 31 |
| A stall must outlast eight times the latency of log PUTs; shared retry limits | 60 | 31 | 110 s | 40 |
| No balancing while all nodes queue | Not recorded | Not recorded | 83 s, constant for the last 50 s | 29 |

The logs show two sources of repeated work. Checkpoints and takeovers that wait in the link's queue are evicted as stalled, while their cancelled uploads keep running.
And each move makes the next owner read the live log back. Neither was isolated. [Later runs](../bugs/bug-backlog-outlasts-burst.md) kept the backlog without either.

## With pacing and one verdict on nodes

These runs have [paced uploads](upload-pacing.md) and a [budget of copies](../bugs/bug-hedges-fill-shared-link.md). All processes shared five cores with other work, and no append failed in any run.
The script prints until when the unacknowledged bytes and the live logs exceed 25 s of load. An ideal cluster drains `burst` in 35 s.

| Scenario | Controller | Drained after | Highest p99, s | Handoffs |
|---|---|---|---|---|
| `burst` on fd33aaf6, without either change | Saturation after 1.4 s | Not measured; the last p99 was 12 s | 62 | 16 |
| `burst` | The same | Not in 115 s | 52 | 14 |
| | Overload over a checkpoint period (3b93720b) | Not in 115 s | 53 | 30 |
| | **No verdict during a shared backlog (88cdb652)** | **58 s; 44 s** | 45; 46 | 15; 2 |
| `slow-node` | 3b93720b | No backlog | 16 | 21 |
| `slow-bucket` | Saturation after 1.4 s | No backlog | 25 | 9 |
| | 88cdb652 | **Not in the 95 s after the fault** | 32 | 29 |

The changes on the node alone did not drain `burst`: the moves decide it.

**`slow-bucket` was [fixed later](../bugs/bug-slow-bucket-links-overload-cluster.md).** The two nodes with the slowest links to that bucket were failed over, since their peers could use it. Two more were then excluded, one for its probes and one for two stalled containers.
A node carries about 5.7 MB/s, so the load of 18 MB/s needs four of the six, and the others were overloaded in turn. The next thing to try is one limit on the capacity that failovers for a bucket and exclusions may remove together.
