# Placement by measured capacity

The current rules are in [cluster.md](../../docs/cluster.md#capacity). [One verdict](one-overload-verdict.md) has since replaced the score and the saturation verdict of this page.

## Problem

Fifteen nodes on separate machines were offered 1 GB/s. Machines with 30 to 60% CPU steal could send 100 to 130 MB/s, while their share needed 270, and which machines were slow changed by the minute. The p99 was 33 s.

- The controller reacted after 15 to 30 s to a queue that grew from the first second, since only the lowest of four probes counts.
- An idle slow node passed its probes, regained its full weight in 21 s, and was excluded again. One was excluded four times, and up to 4 of 15 were idle while a zone was lost.
- Handoffs from a saturated owner took 3 to 20 s, 39 timed out, and each paused balancing.
- In a run without faults, commits took 120 to 150 ms on good machines and 250 to 700 ms at 30 to 50% steal, while the probes gave those 70 to 100%.

## Decisions

| Question | Chosen | Rejected, and not built |
|---|---|---|
| Which signal? | The commit delay of the node's median container, compared with the cluster's median | The slowest append, which one slow bucket raises on every node. The mean of all appends, which the backlog of one new container raises |
| What is remembered? | An absolute limit in the assignment | A weight, which would give a slow node 1.5 times its load when a zone is lost. The controller's memory: that run lost two controllers |
| How does the excess leave? | By failover, which also cancels its PUTs | By handoff, which waits for the queue |
| What about a node that is slower, but keeps up? | A score without memory, and ordinary balancing. The band from 0.65 to 1.25 prevents churn | The limit: one set at a low load would later empty the node |
| When does a shared fault end? | The median decays by 0.5 s each second | A constant period, which is too long after a failover and too short after an outage |

## Fluid model

`SaturationTest` runs the controller with 15 modelled nodes and 256 containers. A good node can carry 2.2 times the mean load, and a slow one 0.45 times. A takeover takes 1.4 s. The model has no checkpoints and no noise.
The first column is the same code without the commit summaries; it still limits a node that it excludes, so it is somewhat better than the earlier code. Each cell has the p99 and the maximum in seconds, and the containers that failed over.

| Scenario | Probes alone | With the limit | Also with the score, and without new containers' delays |
|---|---|---|---|
| Three slow nodes for 10 minutes | 0.8, 8.6; 109 | 0.2, 2.9; 123 | 0.3, 3.4; 106 |
| Up to four slow nodes, changing each minute | 8.9, 16.5; 2,226 | 1.5, 4.8; 499 | 1.3, 4.6; 473 |
| Three slow nodes and a lost zone | 10.4, 12.8; 108 | 0.9, 4.6; 123 | 0.8, 3.5; 127 |
| All nodes overloaded for 30 s | 24, 28; 579 | 24, 28; 19 | 24, 28; 19 |
| A 30 s outage, from which one node recovers more slowly | 29, 30; 17 | 29, 30; 0 | 29, 30; 0 |

**Wrong guess: the median protects the end of a shared fault.** With the limit alone, the fourth scenario had 232 failovers. When half of the nodes had finished their backlogs, the probes of the others were outliers, and excluded them.
Transfer probes now have the decaying median as their lowest limit.

## Real processes

Three nodes served 24 containers at 12 MB/s on a busy machine. One node's link to the store was then limited to 3 MB/s, with a queue of 2 MB; its share needed 12. Each row is one run of 125 s, without a violation.

| Build | First reaction | Highest p99 of a second | Intervals of 10 s with a p99 above 900 ms, of 13 | The node at the end |
|---|---:|---:|---:|---|
| Before | 8.6 s | 8.7 s | 5 | Excluded for the second time |
| With the limit and the score | 2.3 s | 5.3 s | 11 | 2 containers |

The worst stall is shorter, but more intervals are slow: one checkpoint filled that queue, so even one container suffered, whereas an excluded node serves nothing.

## On separate machines: failovers in circles

With the limit and the score, the worst p99 before the loss of a zone fell from 21 s to between 2 and 8 s. After that loss, at peak, the cluster collapsed for 170 s with a p99 of 100 s, which was worse than without them.

- The survivors could send 4.2 of the 4.8 GB/s that they needed, so a backlog was unavoidable.
- **Wrong guess: a move is free for its target.** For about 20 s it serves 1,000 subscriptions again, and sends about 5,000 GETs for each container. Healthy nodes were measured during that burst, and cut to 10 to 30%.
- Their containers saturated the next nodes, of which three had 58 to 68 instead of 17. Limits fell further with each round.

The model now charges a container's demand once more for 15 s after each move. All columns use that model.

| Scenario | Before both changes | With the limit and the score | With the rules for catch-ups, spare nodes and queued probes |
|---|---|---|---|
| Three slow nodes for 10 minutes | 0.3, 8.6; 85 | 0.1, 3.6; 144 | 0.4, 4.3; 83 |
| Up to four slow nodes, changing each minute | 74, 120; 2,275 | 20, 38; 1,197 | 3.0, 12; 593 |
| Three slow nodes and a lost zone | 27, 31; 108 | 5.6, 8.8; 236 | **21, 24**; 155 |
| Four slow nodes and a lost zone, with 20 s at 1.5 times the load | 27, 29; 116 | 15, 18; 103 | 15, 22; 106 |
| All nodes overloaded for 30 s | 25, 30; 854 | 24, 28; 19 | 24, 28; 4 |

The third row is the price of fewer moves: the slow nodes wait for relief until the others have absorbed the failover. The model does not reproduce the circles in the fourth row, so it does not prove that they are gone.
The rules were not measured alone, except for these:

| Variant | Result in the second scenario |
|---|---|
| A limit from the throughput of 10 s, which a burst lowers less | The node shed so slowly that its probes excluded it after 9 s. Removed |
| No verdict at all during a catch-up | The first scenario had a maximum of 14 s, since a nearly empty node catches up after every move. Its threshold is 2 s instead |
| A node's own queue may exclude it through its probes | p99 of 19, 52, 40 and 3.4 s in four seeds: each exclusion overloaded the next nodes. Without that, 2.8, 4.1, 3.0 and 3.4 s |
| At most 1.3 times the mean load on a node, instead of 1.4 | The fourth scenario had a p99 of 50 s instead of 14 s, because the slow nodes got the rest |

**A bug of the first version.** The decay of the median counted from a monotonic time of 0. With the simulation's negative clock it made the median huge, so that no transfer probe counted.

## Cost

A node that was saturated once needs about two minutes to regain its weight, instead of 21 s. A node that stays slow is saturated again every 20 to 60 s, because only load shows its capacity; each time, a few containers fail over.

## An independent check

- Without the cost of a move, the rules for catch-ups make changing slow nodes worse in one of two seeds: a p99 of 2.1 s and a maximum of 11.2 s, which had been below 2 and 8 s. `SaturationTest` runs both models. The next section removes the cause.
- On real processes, one of three nodes had 15 times slower PUTs. It was saturated within 15 s and lost three of its four containers, and no append failed.
- **Open.** Two nodes shared a link of 40 Mbit/s with a queue of 8 MB, and were offered 11 MB/s. One still counted as saturated. Its handoffs timed out, the takeovers took 19 s, and some segments had no acknowledgement for 78 s.

## Relief waited for catch-ups that delayed nothing

A trace of that seed showed the cause. Three nodes became slow at once. After 6 s, every other node had received enough containers to count as catching up, and so took no more for 15 s, although its commits
were fast. The third slow node kept twice its capacity meanwhile. A node that is catching up now counts as spare if none of its last seven ticks had a delay above 300 ms.

Each cell has the range over the seeds of the maximum delay in seconds, for slow nodes that change each minute. The cost is the multiple of its load that a moved container takes for 15 s.

| A node that is catching up is spare | Cost 0 | Cost 1 | Cost 2 | Cost 4 | Lost zone with three slow nodes, at costs 1, 2 and 4 |
|---|---|---|---|---|---|
| Never | 4.7 to 15.0 | 10.3 to 15.3 | 15 to 27 | 47 to 88 | 24, 36, 36 |
| By its lowest recent delay, like any other node | 4.5 to 5.2 | 5.3 to 7.9 | 8.5 to 12 | 35 to 83 | 24, 39, 36 |
| By its highest recent delay, and so is any other node | 4.4 to 4.9 | 5.5 to 6.4 | 6.9 to 12 | 33 to 48 | 24, 48, 42 |
| **By its highest recent delay** | 4.2 to 5.0 | 5.1 to 6.8 | 8.9 to 12 | 38 to 90 | 24, 36, 36 |

Costs 0 and 1 had 12 seeds, except in the third row; all other cells had 4, and the lost zone one. The failovers at cost 1 were 432 to 660 before, and 424 to 621 after. The last row admits the fewest nodes
that the first did not, and the model has no noise, so it was chosen. **It has not run on separate machines**, where the rule of the first row had ended the circles. The lost zone does not improve: its
fast survivors have no capacity left while they catch up.
