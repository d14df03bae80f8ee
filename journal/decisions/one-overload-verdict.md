# One verdict on overloaded nodes

The current rules are in [cluster.md](../../docs/cluster.md#capacity). This replaces the score and the saturation verdict of [measured-capacity.md](measured-capacity.md).

## Problem

On 60 machines with uneven CPU steal, six nodes had 90% of the slow commits and kept their load. After a burst, one container moved three times and waited 52 s while the median node was 61% idle.
Four equal nodes behind limited links [kept moving containers](../bugs/bug-backlog-outlasts-burst.md) after a burst.

| Cause | Change |
|---|---|
| The score lowered a weight to 50% at most, and forgot it at once. With four containers on a node and a band of 1.25, that rarely moved one | Every verdict sets a load limit, and the node is relieved to below it |
| CPU steal hardly lengthens a PUT. In traces of 15 machines, the mean commit of nodes with 60% steal took 1.1 to 1.5 times the median, and that of the others up to 1.2 times | The mean includes six times the delay of the node's timer |
| Saturation compared 1.4 s of one node with 1.4 s of the others, so an upload of a pack looked like a lack of capacity | All nodes are compared over 15 s, and with the load that another node carries without delay |
| A container above 0.6 times the mean load fitted on no node within 1.25 times the mean, so it stayed on a saturated one | The balancer plans all relief, and a node below the mean may take any container |
| A limit was relative to the current mean load, so slow nodes regained their weight when a burst ended, and received its backlogs | The reference load falls over two minutes, and relief goes only to nodes of nearly full weight |
| A node in the backoff of a stall could not shed for 40 s | Saturation comes first |

## Tools

`workloads/uneven-machines.json` has eight nodes, of which two lose two thirds of their CPU time and bandwidth each minute. A healthy link carries 5 times a node's append rate, so a slow node can carry 0.74 of its share.
With links of 9 and 7 times that rate, 1519fd35 moved nothing, and had a p99 of 417 and 487 ms.

`FluidCluster` now has a shape with 60 members, a Zipf load, checkpoints and noise. With the old rules it shows the faults of the 60 machines: slow commits for 17 to 32 s after the loss of a zone, and maxima of 34 to 109 s after bursts.
It is chaotic: a maximum often differs twofold between seeds, so only large differences between variants count.

## Results

All runs on processes had 7 cores of a busy machine, and were not alternated strictly. The later builds also contain other changes, such as the pacing of uploads.

| `uneven-machines.json`; the fleet's targets are 460, 700 and 6,000 ms | Steady p99 | p99 | Maximum | Moves |
|---|---:|---:|---:|---:|
| 1519fd35 | 950 | 946 | 2,748 | 21 |
| 1519fd35, with pauses of a constant period* | 833 | 1,430 | 5,100 | 31 |
| 1519fd35* | 1,026 | 1,137 | 3,158 | 48 |
| Relief below the limit, failover above 1 s | 449 | 1,275 | 9,257 | 51 |
| Failover above 500 ms | 440 | 931 | 4,026 | 38 |
| With the rules for shared backlogs | 453 | 1,022 | 2,808 | 36 |
| The final rules* | 428 | 632 | 1,746 | 37 |
| The final rules; invalid, since other work made the emulator late | 1,137 | 1,973 | 13,304 | 45 |

\* One or two slow nodes received SIGHUP and exited, apparently because the benchmark's parent shell exited while they were stopped. Start it with `setsid` if it runs in the background.

In the clean and valid runs, the steady p99 has halved, but the p99 and the maximum have not improved. The final rules have no such run.
At 12 MB/s, they had one valid run of `gray-failure` (p99 730 ms, maximum 2,580 ms, 20 moves) and one of `slow-bucket` (steady p99 252 ms, maximum 4,735 ms, no verdict). `zone-outage` has no valid run.

Each cell of the next table has the range over four or five seeds.

| 60 modelled members, 15% of them slow | Steady p99, ms | A quarter is slow, and changes each minute: p99, ms | Seconds with a p99 above 1 s after the loss of a zone |
|---|---|---|---|
| Before | 600 to 2,460 | 1,440 to 1,980 | 17 to 32 |
| After | 240 to 300 | 440 to 660 | 2 to 9, with 30% more capacity on the fast members |

### On 15 machines

Four had 60% steal, and the load had two bursts. The first version lowered the p99 from 3,410 to 2,888 ms, the maximum from 15.0 to 10.6 s, and the p99 of the 15 s after the last burst from 2,953 to 790 ms. It made 68 moves instead of 25.
These are single runs, and the second had other changes too. Its log showed three faults, whose fixes have not run on machines:

| Fault | Change |
|---|---|
| The slow nodes had mean delays of about 200 ms, and both thresholds were 200 ms. They regained weight whenever they were nearly empty | The thresholds are 174 and 203 ms at least, and an idle node must show that its scheduling delay has ended |
| Each burst lowered their weight to 10%, which moved their last container at the worst time | At least 20%, unless the node has a backlog |
| In a burst, one slow bucket made three healthy nodes overloaded | When the median has risen, a node's delay must have risen four times as much |

## Variants

Each was tried in the model with three to five seeds, on the rules of that moment. They were not measured alone on processes, except where stated.

| Variant | Result |
|---|---|
| A container that was slow on two nodes stays for 45 s | The worst stalls of all, 18 to 42 s: its second node was slow by chance. It now stays for 15 s |
| No verdict while the delay is below its mean (kept) | Equal members with little spare capacity: 0 moves after a burst, instead of 20 to 125 |
| The limit is the throughput, and the node is relieved only to that | On processes, a slow node shed one container at a time for 50 s, and the p99 was 3,383 ms |
| The limit is half of the throughput | Idle capacity after each verdict. A lost zone with three slow members had maxima of 18 to 23 s instead of 12 to 16 s. The limit now stays as measured, and only the relief goes further |
| Failover only above 2 s of delay, or 1 s | Best in the model, which charges a handoff too little. On processes, handoffs from nodes with a delay of 490 ms timed out, and the maxima were 21 and 9 s. It is 500 ms again |
| A limit rises by half every 15 s | Faster recovery, but 1.5 times the handoffs with members that stay slow |
| Placement raises weights up to tenfold | More failovers, since members that are still slow are refilled |
| No bound on the concurrent relief of a target | With moves that cost twice their load, maxima of 20 to 37 s. Three at a time gave 10 to 16 s |
| The mean of squares or of fourth powers | In the traces it separates nodes a little better, but one pause then causes a verdict. Not built |

**Wrong guess: the commit delay shows a backlog.** It starts when a chunk is written. A node whose append memory is full alternates between fast commits and none, while its clients wait for 20 s.
The first version therefore passed the model and failed the script of the equal nodes: such nodes counted as spare, and made the stalls of others look local, which excluded two of four.

## Cost

- More handoffs. In the model's steady fleet there are 80 to 190 in five minutes instead of 35 to 75, and about 13 failovers instead of 30 to 60.
- With 15 members of little spare capacity, slow members that change each minute, and moves that cost twice their load, the p99 is 3.2 to 17 s instead of 2.7 to 3.3 s, and the maximum 10 to 23 s instead of 9 to 12 s.
- After most nodes have queued, a node that is only somewhat slower keeps its load for up to three minutes.

## Rules

| | Before | After |
|---|---:|---:|
| Verdicts from commits that move containers | 2: the score, saturation | 1 |
| Tests of whether a node may receive one | 3: spare, delayed, absorbing a move | 2 |
| Planners of moves between live nodes, apart from drains | 2 | 1 |
| Constants in `CapacityEstimator`, `CommitMeter`, `Placement`, `LoadBalancer` and `ContainerHistory` | 36 | 45 |
| `Timer` fields of the control plane | 11 | 12 |

There are fewer mechanisms, but more thresholds. The rules that exclude a node are the same four.

## Open

- The first verdict on a node that is only somewhat slower takes 10 to 15 s, and one with a queue needs two or three rounds of relief. Those seconds are the workload's p99.
- A node's throughput omits its checkpoints. The bytes that it sends would compare nodes on fully equal terms, but nothing counts them yet.
- On cores that were oversubscribed fivefold, both the old and the new rules excluded one node during the cold start, without a fault: for slow probes, and as unusable.
- A node whose few containers all log to a slow bucket is blamed for it.
