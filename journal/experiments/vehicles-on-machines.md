# The vehicles workload on separate machines

## The question

`vehicles-slice` meets its latency targets on one machine, with two nodes. That run cannot say whether the cluster survives
what only a larger one has:

1. When a third of the nodes, and a ZooKeeper server, are cut off at peak, do the survivors take 85 containers with 83,000 subscribed
   segments within 10 s, while each of them carries 2.25 times its usual load?
2. Does the witness keep its latency when ZooKeeper is an ensemble across a network, and has just lost a server?
3. Do the handoffs to a returning zone and to restarted nodes stay under 1 s, with 1,000 active segments in each container?
4. Do health probes leave a cluster alone whose machines differ in speed?

A quarter of the target, `workloads/vehicles-quarter.json`, is the smallest cluster that has the target's load on each node and
several nodes in each zone: 15 nodes, 256 containers, 250,000 segments, 500,000 writers and 1 GB/s. The nodes, emulators and
generators need about 100 busy cores, which one machine does not have.

## Machines

Nodes had 8 cores and default settings. 22 emulators, 20 generators, three ZooKeeper servers and the controller had 4 cores each, and a virtual machine of their own.
Traffic passed through user-space tunnels, which take about 0.25 cores for each 100 MB/s.

I selected the machines by their CPU steal under 15 s of spinning, which was at most 4% for the nodes. **That predicted nothing.** Under the real load, a third of all machines
had 25 to 60% steal, and they were different ones every few minutes. A tunnel with that much steal has a round trip of 30 to 160 ms, and sends 100 to 250 MB/s. A node's share needs 200 to 270.

## Run 1, at 4006c9d9

The run is invalid: one emulator was late, and so was a generator (69 ms against 50). It acknowledged 320 GB in 158 million appends, verified 474 GB, and had no violation, leaked or missing object.

| Figure | Target | Result |
|---|---:|---:|
| `steadyAckP99Ms` | 500 | 32,883 |
| `tailDeliveryP99Ms` | 1,000 | 34,767 |
| `plannedStallP99Ms` | 1,000 | 65,995 |
| `crashStallMaxMs` | 3,000 | 21,234 |
| `silentStallMaxMs` | 10,000 | 72,614 |
| `unexplainedTakeovers` | | 118 of 526 |

The failover itself worked: the survivors had replaced the controller and failed over the lost zone 2 s after the partition. The slow machines did the damage:

- A node whose backlog grew from the first second kept its load for 11 to 28 s, since only the lowest of four probes counts.
- An idle slow node passes its probes. It was readmitted, reached full weight in 21 s, fell behind and was excluded again: one node four times, two others three times.
- Containers with a backlog were handed to such a node, which gave the stalls of 70 s.
- 39 handoffs from saturated owners timed out, and balancing pauses after a slow handoff.

## Run 2: no faults, 100 s, with metrics

The mean time from an append's arrival to its commit was 120 to 150 ms on nodes with under 10% steal, 180 to 680 ms at 30 to 50%, and 1,400 to 1,800 ms at 55%. The witness added 7 to 15 ms on the first
group, and a generator's p99 of a second was 0.5 to 7 s.

**Nearly every PUT opened a connection.** After sending about 13 GB, the 100 open connections of a healthy node had carried 0.2 GB, and the median one a single log chunk.
The pool closed another event loop's idle connection to open one on the caller's loop. With one bucket and one active loop, as on every benchmark on one machine, that is rare. With 22 buckets, each pool
has a few connections, and they are mostly on another loop. Each such PUT paid a handshake and TCP's slow start, which loopback hides, and which would include a TLS handshake on S3.
Each loop now keeps its own connections, and borrows from 64 on. Nothing is replaced.

## Run 3, at 29491dd9

This commit limits the load of a saturated node, has one transfer limit for all buckets, spreads checkpoints in time and keeps its connections. The machines were new, and I took the best 15 of 20 and 44 of 56
after 20 s of traffic between all. That predicted steal better than spinning had, but the pool was busier: the median machine had 17%.

Until the zone was cut off, one generator's worst p99 of a second was 8.7 s, against 26 s in run 1. **Then the cluster collapsed for 170 s**, with a p99 of 100 s. A generator with 48% steal ran out of heap,
and its requests timed out, so there is no report.

- All survivors were overloaded, and the new rule failed their containers over in circles: 821 takeovers and 657 handoffs. It measured healthy nodes in the seconds after they had received containers, and cut them to 10 to 30%.
- With over 35,000 subscriptions, a default node's budget for calls was full. It answered 12,000 to 16,000 `OVERLOADED` a second, with all four loops busy, and its ingest fell from 135 to 40 MB/s.
- One node ingested 100 to 130 MB/s while it made 3,000 small GETs a second, and 235 MB/s once they had ended.

## Run 4: the same with 6,000 MB nodes

The refusals were gone, and the circles were not. The p99 reached 72 s. I counted the GETs that one of 18 emulators received in 15 s:

| Seconds | Log, small | Log, 1 MB | Pack, small | Pack, 1 MB | Tables |
|---|---:|---:|---:|---:|---:|
| 30 to 45, after a kill | 3,641 | 328 | 2,201 | 299 | 100 |
| 195 to 210, after the zone's return | 9,320 | 504 | 7,648 | 429 | 123 |

**A move costs about 4,700 small GETs and 500 MB of large ones.** Most of that is the checker: it rereads the 20 s around each takeover, in 1,000 separate segments. So moves cause the saturation that
causes moves. I had guessed cold table rows, which are under 2% of the requests.

I considered loading inherited log chunks into the page cache at their first miss, and did not build it. Nine containers have 400 MB of them, which a default cache of 150 MB would reload many times, and the
page loads already equal the ingest in bytes. The cheaper remedies are fewer moves, and reads that yield to commits.

**These machines cannot carry the peak without a zone.** Ten nodes must then send 4.8 GB/s. The five good ones reached 600 to 750 MB/s, where their tunnel's process has a full core, and the others 240.

## Runs 5 and 6, at f0bfdfae

This commit moves nothing onto nodes whose commits queue, shares one retry limit among a client's operations, and charges reads to the transfer limit. The nodes had 6,000 MB, and were the best 15 of 22 new machines.
Run 6 used the same nodes at half the rate, without the four worst emulators and two worst generators. Run 6 is in the table of [runs 7 to 10](#runs-7-to-10). Run 5 had a steady p99 of 20,988 ms, a tail p99 of 24,642, and planned, crash and silent stalls of 58,753, 3,965 and 72,090.

| At 1,000 MB/s | Run 1 | Run 3 | Run 5 |
|---|---:|---:|---:|
| One generator's worst p99 of a second before the peak, s | 24.8 | 8.7 | 3.9 |
| The second at which it was next below 2 s, after the cut at 120 | 223 | Never | 199, and for good at 206 |
| Unexplained takeovers | 118 | No report | 47 |
| Appends per CPU-second | 23,100 | | 31,400 |
| `getsPerGB` | 10,583 | | 6,731 |

The machines differed between runs, and run 5 had the best ones and more memory. **No change has a figure of its own here**, except the memory size in runs 3 and 4.

Two more faults showed:

- A saturated node was excluded for wrong reads, in the middle of the backlog. Its comparison read a whole pack at the priority of a replay, and six rounds of 1 s counted as six failures. A congested node now gives no verdict.
- In both runs the controller was in the lost zone. It was replaced after 3 s, but the zone's other four nodes were failed over 5 to 6 s after that. In runs 1, 3 and 4, all went within a second. I first blamed an
  election in ZooKeeper, but the new controller's write had succeeded. The delay matches the expiry of their sessions, so either the rule for shared faults applied, or the new controller had no second monitor yet. Neither was needed to
  [reproduce it](../bugs/bug-new-controller-restarts-timeouts.md).

The full workload waits for a quarter that meets its targets. On these machines it would only measure their tunnels.

## Run 7: the question

The late failover has since been reproduced on one machine, and fixed. In run 6 it left four nodes' containers without an owner for 9 s at the peak, and the backlog of those seconds then saturated a survivor.
Does the fix hold across a network, and how much of the silent stall of 25 s and of the planned stall of 18 s was that backlog? The run repeats run 6: 500 MB/s, on the same number of machines.

## Runs 7 to 10

All four used the same 15 nodes, which had at most 12% steal. None had a violation, and **all are invalid**, each time for a late generator.

| Figure | Target | 500 MB/s, f0bfdfae (run 6) | 500 MB/s: 4f8b4f9b, and twice b8a4c600 | 1,000 MB/s, 4f8b4f9b |
|---|---:|---:|---:|---:|
| `sendLagP99Ms` | 50 | 10 | **297; 856; 52** | **2,572** |
| `violations`, `leakedObjects`, `missingObjects` | 0 | 0 | 0 | 0 |
| `ackP50Ms` | | 216 | 205; 208; 210 | 287 |
| `steadyAckP99Ms` | 500 | **1,661** | **994; 1,568; 1,804** | **19,792** |
| `tailDeliveryP99Ms` | 1,000 | **1,661** | **1,166; 1,766; 1,845** | **21,561** |
| `plannedStallP99Ms` | 1,000 | **18,006** | 968; **4,514; 6,156** | **53,412** |
| `crashStallMaxMs` | 3,000 | **3,045** | 1,781; 1,626; 1,625 | 1,948 |
| `silentStallMaxMs` | 10,000 | **25,428** | 7,553; 9,118; **16,843** | **59,834** |
| `unexplainedTakeovers` | | 6 of 395 | 0 of 282; 3 of 272; 25 of 313 | 98 of 493 |
| `peakNodeRssMB` | 6,000 | 4,150 | 3,792; 3,844; 4,156 | 4,717 |

| Run | Commit | MB/s | Generators | Send lag p99, ms | The controller | Last failover after the cut, s |
|---|---|---:|---|---:|---|---:|
| 7 | 4f8b4f9b | 500 | 16 of 4 cores | 297 | Survived | 2.0 |
| 8 | 4f8b4f9b | 1,000 | 46 shards on 29 machines | 2,572 | Survived | 2.2 |
| 9 | b8a4c600 | 500 | 16 of 8 cores, one with 48% steal | 856 | Was cut off | 2.3 |
| 10 | b8a4c600 | 500 | 26 of 4 or 8 cores, one with 35% steal | 52 | Was cut off | 2.4 |

- **The fix holds.** Runs 9 and 10 lost the controller, and all five nodes went within 0.4 s of the election. ZooKeeper's leader was never in the lost zone.
- **Wrong guess: that the late failover was most of the stall.** The silent stall fell from 25 s to 8 to 17 s, and the steady p99 stayed at 1.0 to 1.8 s. The takeovers of a third of the containers take 1 to 4 s more at the peak,
  and the survivors then need 20 s for the backlog, which outlasts the seconds that the steady figure leaves out.
- **Wrong guess: that steal was the limit at 1,000 MB/s.** With at most 7% on the nodes, run 8 was no better than run 5. I did not measure the tunnels again, so that they are the limit is inferred from run 4.
  It is not excluded that the nodes' event loops are.
- Runs 9 and 10 are worse than run 7. They differ in the commit, the loss of the controller, the generators and the steal, so no cause is isolated. More generators also mean smaller batches: the nodes' CPU time rose by 11% from run 9 to 10.
- I added the machine with 48% steal to run 9 by mistake, although it had shown 19% before. After run 10 missed the limit by 2 ms, I did not repeat it.

## Runs 11 and 12: the question

After run 10, bb7cccca relaxed the rule that had ended the circular failovers of runs 3 and 4: a node that is catching up may again take a saturated node's containers. Only a fluid model has checked that.
Do the circles return on saturated machines? One run at each rate, on the release's code, is compared with runs 8 and 10 by its takeovers and the end of its backlog.

## Runs 11 and 12

Both are of ce2cdc23, on new machines, with 31 or 32 generators. [The docs](../../docs/fleet.md#a-segment-for-each-vehicle) have the figures. Run 11, at 500 MB/s, is valid, and lost the controller with its zone.

**The circles did not return.** Run 12 had 15 unexplained takeovers against 98 in run 8, no failover besides the injected ones, and its backlog ended at second 170 instead of 222. That is no gain of the changed rule alone:
these nodes took 4,078 CPU-seconds for the same load, against 6,066, so their processors were probably faster, and they had 31 clients instead of 46.
