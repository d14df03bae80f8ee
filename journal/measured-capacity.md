# Placement by measured capacity

The current rules are in [cluster.md](../docs/cluster.md#capacity).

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

## Cost

A node that was saturated once needs about two minutes to regain its weight, instead of 21 s. A node that stays slow is saturated again every 20 to 60 s, because only load shows its capacity; each time, a few containers fail over.
