# Sixty machines: where the time goes

## The question

Do the changes for [uneven machines](fleet-tail.md) bring the main job within twice its limit at full size? **They do not, and its steady tail is no shorter than that of 1519fd35 on the same machines.**
They shortened the worst stalls, and ended the unexplained takeovers.

Three single runs of `bench fleet` followed each other on one set of unselected machines with 4 cores: 60 nodes, 40 emulators and 29 generators, beside three ZooKeeper servers with 2 cores.
Traffic passed through user-space tunnels. The old build had one change, which starts the emulators with their profile. **All reports say `valid: false`**, because generators and emulators were late.
The median machine had 10 to 12% CPU steal, and 8 to 13 of the 133 had over 30%. No run had a violation, or a leaked or missing object.

`fleet-three-zones` offers 1.5 GB/s to 256 containers for 300 s. It kills three nodes, pauses two, cuts off a zone with its ZooKeeper server for 40 s, and restarts twelve nodes. Times are in ms.

| | Target | 1519fd35, earlier, on other machines | 1519fd35 | a1fbd003 |
|---|---:|---:|---:|---:|
| p50 | | 251 | 251 | 247 |
| Steady p99 | 460 | 787 | 511 | **517** |
| p99 | 700 | 1,445 | 691 | **702** |
| Maximum | 6,000 | 9,642 | 14,230 | **8,602** |
| Planned stall, p99 | | 4,469 | 9,994 | 3,101 |
| Crash stall; silent stall | | 6,943; 7,786 | 1,860; 7,029 | 2,159; 8,602 |
| Takeovers; unexplained ones | | 415; 19 | 290; 3 | 361; 0 |
| Verdicts "much slower" during the load | | | 262 | 36 |
| MB per CPU-second | | 66 | 76 | 72 |
| PUTs a GB | 2,500 | 2,068 | 1,849 | 1,669 |
| The generators' lateness, p99 | | 164 | 70 | 113 |
| A node's mean wait for the witness, in seconds 10 to 58 | | 15 | 41 | 19 |

The two runs of 1519fd35 differ more than the two builds do. Steal also changed between the runs on one set of machines: the new build had later generators, and the old one a slower ZooKeeper.

## The phases of a1fbd003

| | Limit, and how it is counted | Half | 90% | Last | 1519fd35 | Why the last were last |
|---|---|---|---|---|---|---|
| An append | 127 ms typical and 232 at p99: the emulator's PUT, and half of a commit interval of 100 ms | 247 ms | | p99 517 ms | 251; 511 | In seconds 10 to 58, 0.10% of the nodes' commits took over 500 ms (before: 0.03%). Six nodes had 84% of them, and only one of those had over 20% steal |
| The lost zone's 85 containers serve again | About 3 s: 2 s of silence, the lease and a takeover | 3.4 s | 3.5 s | 3.8 s | 4.2; 4.7; 5.3 | All waited about equally |
| A survivor's last commit over 1 s, during the outage | The same 3 s | 5 s | 11 s | 37 s | 5; 9; 33 | 37 survivors were done after 11 s. Three had such commits again at 35 to 37 s, while they handed containers off. The cluster's p99 was below 1 s after 9 s (before: 11) |
| Compaction after the load, by container, in steps of 10 s | Not derived | 30 s | 30 s | 40 s | 30; 30; 40 | Not traced |
| The first audit, from the same start | Not derived | 50 s | 60 s | 110 s | 50; 60; 90 | One container took 20 s longer than all others. Settling ended after 168 s (before: 154) |
| All containers serve after a cold start, from the first that does | One takeover, about 0.5 s | 0.3 s | 0.5 s | 0.9 s | 0.5; 0.9; 1.2 | All waited about equally |

| Share of a node's 4 cores; median (90th percentile) | Computing | Sending: the tunnel and other processes | Disk | Steal | Idle | Sent, MB/s |
|---|---|---|---|---|---|---|
| 1.5 GB/s, seconds 10 to 58 | 7% (9) | 15% (18) | 0 | 7% (35) | 70% | 67, for 27 ingested |
| 4.5 GB/s, in the run below | 13% (18) | 28% (32) | 0 | 11% (33) | 45% | 207, for 80 ingested |

The idle time is a wait for the tick (80 ms of an append), the PUT (about 125) and the witness (19). The maximum of 8.6 s began just before two nodes were paused, and was not traced.

## Bursts

`fleet-overload` has no fault, and 30 s each at 3 and 4.5 GB/s. The old build ran it only earlier, on other machines, so this is no controlled comparison.

| | Target | 1519fd35, earlier | a1fbd003 |
|---|---:|---:|---:|
| p50; p99 | | 273; 8,511 | 250; 1,838 |
| Maximum | 15,000 | 52,298 | **22,561** |
| The p99 is below 1 s after the last burst | 10 s | After over 60 s | At once, but **above it again** 19 to 25 and 34 to 35 s later |
| Unexplained takeovers | | 54 | 0 |

Its generators were 700 ms late at the p99. In the relapse, containers renewed their epochs because the bucket of their journals was judged slow. The maximum was not traced.

## What stands in the way

- **The tick and the PUT.** Without steal, the p99 is already [359 ms](fleet-tail.md#the-parts-of-an-append), of which the tick has up to 160. That leaves 100 ms for every late machine on an append's path: the generator,
  the node, the emulator and ZooKeeper. The generators alone were 113 ms late at their p99, which no change of a node can remove.
- **A shorter tick was not built.** On one machine, [110 ms](../../docs/performance.md#latency-and-cost) lowered the p99 by 46 ms for 25% more PUTs, which would fit the gate here and nearly reach the target.
  But it would apply to `fleet-slice` too, whose nodes are as idle, and which misses its CPU target already.
- **Slow buckets.** A container's log uses one bucket until a verdict renews its epoch, and that renewal must write in the slow bucket.
  The slow commits on nodes without steal suggest that this is now the larger part of the nodes' own tail. These runs had no trace to prove it.
- **CPU.** [The profile is flat](cpu-remainder.md).

## Wrong guess

**The six slow nodes are the tail, and shedding their load removes it.** That held where a quarter of the nodes lost two thirds of their time. On these machines, the old build had only 0.03% of its commits over 500 ms
in the quiet period, so the nodes could not be most of the slowest 1% of appends.

## One machine

1519fd35 alternated with the new code three times, with the workloads of each group side by side on 32 cores. All runs were valid. The host was contended in one old run of the second group, and in one new run of the first.

| Workload, and the new commit | MB per CPU-second | Steady p99, ms | Result |
|---|---|---|---|
| `fleet-slice`, df883792 | 188, 210, 198 to 186, 195, 189 | 327, 328, 322 to 330, 324, 327 | **0.95 times**, against a target of 1.25 |
| `telemetry`, df883792 | 91, 89, 87 to 97, 102, 100 | 322, 325, 320 to 329, 321, 321 | **1.12 times**, against 1.3, and 3.8% more stored bytes |
| `fleet-slice`, f05955f4 | 179, 217, 184 to 189, 177, 194 | 327, 325, 341 to 326, 326, 333 | 1.03 times, but 0.81 in the only pair without contention |
| `zonal-log`, f05955f4 | 63, 67, 64 to 71, 70, 71 | 399, 257, 588 to 224, 224, 233 | Not worse |
| `vehicles-slice`, f05955f4 | 73, 88, 66 to 83, 82, 85 | 388, 381, 457 to 334, 341, 354 | A lower p99. The CPU figure is within the spread |

`fleet-slice` has probably lost about 5% since 1519fd35: 2% by [format 9's fixes](cost-of-format-9-fixes.md), and the rest by the [pacing of uploads](../decisions/upload-pacing.md), less the derived checksums.

## Format 12

**The question.** The commit path has changed since those runs: peers replace a late witness, writes to ZooKeeper use a second connection, and a node limits its commits.
Does the main job still keep every byte at full size when a zone is cut off with its ZooKeeper server, and has its tail changed? One machine cannot run 60 nodes at this rate.

**It kept every byte, and the tail is about the same.** One run of af989fc4 acknowledged 450 GB, and read 160 GB back, without a violation or a leaked or missing object. It had 24 generators instead of 29, to fit its budget, and took 115 core-hours.
The report says `valid: false`, because the emulators sent 0.19% of their responses late. The median machine had 6% steal, and 3 of the 128 had over 30%. These machines were quieter, so the small gains are not the code's.

| ms | Target | a1fbd003 | af989fc4 |
|---|---:|---:|---:|
| p50 | | 247 | 241 |
| Steady p99 | 460 | 517 | **496** |
| p99 | 700 | 702 | 654 |
| Maximum | 6,000 | 8,602 | **7,479** |
| Planned stall, p99; crash stall | | 3,101; 2,159 | 3,236; 1,678 |
| The generators' lateness, p99 | | 113 | 28 |

| Phase | Limit, as above | Half | 90% | Last | Why the last were last |
|---|---|---|---|---|---|
| An append | 127 ms; 232 at p99 | 241 ms | | p99 496 ms | In seconds 10 to 58, 0.14% of the commits took over 500 ms. Six nodes had 94% of them, and three of those had over 20% steal |
| The lost zone's 81 containers serve again | About 3 s | 3.0 s | 3.6 s | 3.9 s | All waited about equally |
| A survivor's last commit over 1 s, during the outage | The same, and a target of 10 s | 4 s | 10 s | **14 s** | The last two had 18 and 21% steal |
| Compaction after the load, in steps of 10 s | Not derived | 20 s | 30 s | 30 s | Not traced |
| The first audit, from the same start | Not derived | 40 s | 50 s | 80 s | Two containers. Settling took three audits and 196 s, where it had taken two; not traced |

In seconds 10 to 58, the median node computed for 7% of its time, sent for 15%, lost 7% to steal, and was idle for 70%. Its mean PUT took 150 ms, and its mean wait for the witness 12.
The maximum came with the zone's loss. Both runs' figures for what stands in the way still apply.
