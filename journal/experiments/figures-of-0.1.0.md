# Figures of version 0.1.0

These predate the store scheduler, the frame transport and recorded placement. [performance.md](../../docs/performance.md) has the current ones.

## Targets

Times are in ms. A list of figures has one for each run. Each link leads to the method and the commit measured.

| Workload | Target | Figure | Result |
|---|---|---|---|
| [`fleet-slice`](#main-job) | At least 500 MB per node CPU-second | 182, 179, 162 | **Missed** |
| | Acknowledgement p99 at most 250 | 243, 243, 245 | Met |
| | At most 2,500 PUTs per GB | 2,379, 2,379, 2,377 | Met |
| | RSS at most 2,048 MB | 1,860, 1,449, 1,685 | Met |
| | On `s3-express`, p99 at most 80 | 64 | Met |
| [`saturation`](#highest-rates) | 1,600 MB/s on 4 cores, with a p99 of at most 500 | 1,000 MB/s | **Missed** |
| [`small-appends`](#highest-rates) | At least 200,000 appends per CPU-second | 115,491 | **Missed** |
| | p99 at most 500 | 322 | Met |
| [`hot-container`](#highest-rates) | 400 MB/s through a move | 400 MB/s | Met |
| [Takeover](#takeover) | p99 at most 1,000, without a LIST | 719 in the worst run; no LIST | Met |
| | Planned stall p99 at most 500 | 403 to 606; up to 2,947 where a silent fault overlaps | **Missed** |
| | Crash stall at most 1,500; silent stall at most 4,000 | 928; 2,947 | Met |
| [1,000 to 58 million chunks](#independence-of-history) | Takeover time and requests within 20% | Median within 6%, requests within 2%; the slowest of 20 is 46% slower | Met for the median |
| | Bounded after 10,000 epochs and in [other worst cases](../../docs/takeover.md#measurements) | At most [29 round trips](../../docs/takeover.md#bound) | Met |
| [`history`, `replay`](#reads) | Random read and lookup by time, p99 at most 400 | 255 and 99 | Met |
| | One reader replays at least 500 MB/s | 736 | Met |
| | Tail delivery p99 within 20 of the steady acknowledgement p99 | At most 3 more | Met |
| | Replay raises the acknowledgement p99 by at most 20% | 236, against 248 without | Met |
| | RSS at most 2,048 MB | 1,412 and 1,386 | Met |
| [`purge`](#collection) | At least 10,000 chunks a second, with a steady p99 of at most 500 | 31,049, with 235 | Met |
| | Removing a million chunks is acknowledged as fast as an append | 114, against an append p50 of 147 | Met |
| [`soak`](#soak) | Garbage at most 60 s old; backlogs and heap level off | 21.3 s; they do | Met |
| | Objects per retained GB level off | Each takeover leaves four permanent objects | **Missed** |
| | Idle segments pin no pack; an idle container writes only its audit cursor | Asserted by `CompactionTest` and `CollectionTest` | Met |
| [`fleet` on 60 machines](../../docs/fleet.md#the-fleet-workload) | 1.5 GB/s with no violation, leaked or missing object | 1.5 GB/s; none | Met |
| | Steady p99 at most 300; overall p99 at most 500 | 291; 344 | Met |
| | Planned stall p99 at most 500 | 2,429 | **Missed** |
| | Crash stall at most 1,500; silent stall at most 4,000 | 1,082; 2,980 | Met |
| | All containers serve within 10 s of a cold start | 3.2 s | Met |
| [Machine faults](../../docs/fleet.md#machine-faults) | No violation | None | Met |
| [Scaling](../../docs/fleet.md#scaling) | A node of 60 has at least 85% of the throughput of a node of 4 | 83% | **Missed** |
| [Placement](#placement-with-60-processes) | A container above the mean node load is alone on its node | In 53 of 65 samples | **Missed** at times |
| | Other nodes have at most 1.3 times the mean load | In 61 of 65 samples | **Missed** at times |
| | About 2 moves of a container in a rolling restart; no flapping | 2.0; none | Met |
| [600 simulated nodes](#ten-times-the-fleet-simulation) | A joining node takes load within 10 s | 5.3 s | Met |
| | Failure detection and reassignment hold | At most 2,170 for one node | Met |

## Method

Unless a section says otherwise, a run is [`bin/epochstore bench workloads/NAME.json`](../../docs/benchmark.md) with default settings, the
[AOT caches](../../docs/deployment.md#aot-caches) and the `s3-standard` emulator, on a 32-core AMD EPYC virtual machine that ran only benchmarks.
A run on fewer cores shared the machine with other benchmarks on the remaining ones. No run had a violation, and invalid runs are marked.
CPU figures differ by about 25% between machines of this kind. "As of" names the commit that recorded a figure of a slightly earlier build.

## Main job

Three runs of `fleet-slice` on commit f620bc6 alternated with three of version 0.1.0, 29861ca. Each sustained 187.5 MB/s on four nodes.
The memory bounds and other fault fixes since then [cost about 8%](cost-of-fault-fixes.md) of `mbPerCpuSecond`, which is 38% of the
[roofline](../../docs/performance.md#roofline). The last two columns are single runs of 0.1.0, on 16 and 26 cores. The other sections also predate those fixes.

| Figure | 0.1.0 | Current | `--tls` | `--set storeProfile=s3-express` |
|---|---|---|---|---|
| `mbPerCpuSecond` | 182, 205, 194 | 182, 179, 162 | 143 | 153 |
| `ackP99Ms` | 243, 241, 243 | 243, 243, 245 | 254 | 64 |
| `putsPerGB` | 2,357, 2,357, 2,356 | 2,379, 2,379, 2,377 | 2,351 | 5,998 |
| `requestDollarsPerTB` | 12.0 | | 12.0 | 15.7 |
| `peakNodeRssMB` | 1,861, 1,800, 1,439 | 1,860, 1,449, 1,685 | 1,829 | 1,086 |
| `takeoverP99Ms` | 452, 509, 550 | 611, 571, 540 | 754 | 183 |
| `plannedStallP99Ms` | 357, 442, 512 | 397, 450, 410 | 419 | 124 |

With TLS and subscriptions, the Java client's threads took 3.1 to 3.3 CPU-seconds per GB without the checksum, as of e81ac7b.

A node compiles its trained methods and touches 768 MiB of memory when it starts, which is before the measured window. Busy segments keep
[chunks as small as 2 MB](../decisions/direct-chunks.md), which saves rewriting them and leaves about three times as many objects.

## Highest rates

Single runs of 3c22bb5, on 16 cores (`small-appends`: 32).

| Workload | `ackP99Ms` | `mbPerCpuSecond` | `peakNodeRssMB` |
|---|---|---|---|
| `saturation --set rateMBps=1000` | 344 | 259 | 1,841 |
| `saturation --set rateMBps=900` | 304 | 255 | 1,738 |
| `hot-container` | 647 | 401 | 1,381 |
| `small-appends` | 322 | 30 | 1,257 |

- **`saturation`** needs 3.9 CPU-seconds per GB, settling included, where its target allows 2.5. Compaction does not keep pace, and
  finishes 25 s after the load. [A slower machine](measurements.md) had a p99 of 1.0 and 3.7 s at 1,000 MB/s.
- **`hot-container`**'s move stalled appends for 1,121 ms, and for up to 2.6 s on that slower machine.
- **`small-appends`** has 64 active containers on a node, which [commit every 250 ms](../../docs/internals.md#commit-interval).
  [The journal](small-appends.md) has a profile.

## Takeover

Single runs of 3c22bb5, on 16 cores (`zombie`: 26). Times are in ms, and bold ones miss their target.

| Workload | Takeovers | Takeover p99 | Planned stall p50; p99 | Crash stall | Silent stall |
|---|---|---|---|---|---|
| `takeover-storm` | 200 | 516 | 275; 403 | | |
| `zombie` | 66 | 564 | 282; **2,791** | 735 | 2,791 |
| `history --set timeLookupsPerSecond=100` | 13 | 608 | 292; 439 | 593 | |
| `purge` | 12 | 595 | 401; 430 | 762 | |
| `rolling-restart` | 23 | 719 | 355; **606** | | |

The longest planned stall of `zombie` is its silent stall: a move's stall includes any fault of that container in the next 5 s.
A second valid run, on another idle machine, had **2,947** for that reason, at most 503 for its other moves, and a crash stall of 928.
A maximum varies between runs: `history` and `purge` had planned stalls of **676** and **518** on 67b4400.

With fewer than 100 takeovers, the p99 is the maximum. A planned stall consists of five consecutive store round trips: the old
owner's last commit, its seals, reading them, the claim, and the commit of the waiting appends.

### Independence of history

![Takeover time against history](../../docs/plots/takeover-history.svg)

Times are from `history-takeover --set historyChunksPerContainer=N` on a97bf6b and 6 cores: 20 handoffs and one failover of one
container. Counts, as of 627bd02, run from the assignment to the first acknowledgement, with 50 live log chunks in a simulated store.
`TakeoverCostTest` bounds them (`-Depochstore.takeover.chunks=58000000` for the third row).

| Container | Handoff, median | Handoff, maximum | Failover | Handoff round trips, requests | Failover round trips, requests |
|---|---|---|---|---|---|
| 1,000 chunks | 360 ms | 424 ms | 319 ms | 7, 98 | 7, 187 |
| 5.8 million chunks | 377 ms | 492 ms | 321 ms | 8, 99 | 8, 189 |
| 58 million chunks | 356 ms | 621 ms | 281 ms | 8, 99 | 8, 189 |
| 100,000 segments | | | | 10, 103 | 8, 192 |
| 1,000 chunks, after 100 failed takeovers | | | | 7, 98 | 6, 185 |

## Reads

The figures in [Targets](#targets) are from the `history` run above and one `replay` run of 3c22bb5 on 16 cores. The effect of replay on appends
is from a pair of runs of 67b4400, the second with `--set catchUpReaders=0`.

The 20 catch-up readers of `history` average 9.6 MB/s of their limit of 20. Each reads the last 30 s of one segment after
another, which is 1.1 MB on average, and waits for the store twice: in the lookup by time and in the read.

The following reads, as of 627bd02, used `bin/epochstore dev --profile s3-standard` on 4 cores. For the first two, the emulator
dropped the PUTs that would have moved the data.

| Read | Consecutive passes |
|---|---|
| 63 MB in 140 packs | 449, 259, 276 and 347 ms |
| 60 MB in 100 inherited log chunks | 264, 288, 208 and 218 ms |
| A subscription that catches up on 3 GB | 439, 530 and 629 MB/s |

## Collection

In the `purge` run above, one of four nodes is killed during collection. The slowest of its deletions and 2,500 simultaneous truncations took 266 ms.
The two variants below ran on 16 cores of a busy machine, as of 391cd4b.

- With the store throttled to 3,500 writes a second, seeds 1 to 3 collected 1,397, 1,393 and 1,464 chunks a second, with a steady p99 of 330, 296 and 371 ms.
- Of two segments with a million chunks, one is deleted and one truncated. Collection scales with the number of containers: these two took 388 s.

```sh
bin/epochstore bench workloads/purge.json --seed 1 --set nodes=2 --set containers=8 --set segments=500 \
    --set writers=2250 --set rateMBps=10 --set warmupSeconds=10 \
    --set 'faults=[{"type":"mass-truncate","fraction":0.5},{"type":"store-throttle","count":3500,"durationSeconds":60}]'
bin/epochstore bench workloads/purge.json --set nodes=2 --set containers=2 --set segments=2 --set writers=20 \
    --set rateMBps=10 --set durationSeconds=20 --set historyChunksPerContainer=1000000 \
    --set segmentChurnPerSecond=0.05 --set 'faults=[{"atSeconds":5,"type":"mass-truncate","fraction":1}]'
```

## Soak

One run of commit 9e07973 for 90 minutes at the fleet's rate per segment, with 900 moves, on 12 cores of an overloaded machine. It had a
steady p99 of 258 ms and a planned stall p99 of 611 ms. It needs about 40 GB of disk.

```sh
bin/epochstore emulator --port 9000 --data-directory soak-data --bucket soak --profile s3-standard &
export AWS_ACCESS_KEY_ID=epochstore AWS_SECRET_ACCESS_KEY=epochstore
bin/epochstore bench workloads/soak.json --store 's3://soak?endpoint=http://127.0.0.1:9000' --series docs/plots/soak.csv \
    --set durationSeconds=5400 --set 'faults=[{"type":"move","count":900,"durationSeconds":5400}]'
```

![Backlogs and memory during the soak](../../docs/plots/soak.svg)

| From minute 63, when the first full chunk can expire | Range |
|---|---|
| Retained bytes, which grow with the exempt segments | 21.1 to 22.0 GB |
| Segment chunks | 18.7 to 21.6 GB |
| Packs; table chunks; marked chunks | 349 to 393; 5 to 13; 0 to 135 |
| Objects per retained GB, without permanent ones | 40 to 48 |
| Live heap | At most 41 MB |
| RSS | 803 to 815 MB |

RSS follows the highest use of the direct memory region so far, whose pages stay resident. One figure does not level off:
each takeover leaves three small permanent objects, so all objects per retained GB rose from 133 to 162.

That commit predates the 2 MB chunks. With them, as of 627bd02, a run of 50 minutes (500 moves, 60 segments at twice the rate, half the
retention) had garbage at most 19.2 s old, and an RSS between 648 and 654 MB from minute 20.

## Placement with 60 processes

`fleet-one-machine` has 60 nodes, 256 containers, 40,000 segments and 180,000 writers at 150 MB/s, with the fleet's fault kinds. One run of
a97bf6b had a p99 of 220 ms (steady: 219), and planned, crash and silent stalls of 355, 678 and 2,365 ms. Of its 60 restarts, 29 fitted in the load.

The placement figures come from `cluster status --json` every 5 s in a run as of 2361528, with [loads](../../docs/cluster.md#placement) estimated from append
rates. That run's latencies are invalid, because its generator was late.

- A hot container shared its node with one other container, for at most three samples in a row.
- The busiest other node had up to 1.51 times the mean, within 27 s of a hot set shift during the rolling restart.
- The moves are extrapolated from 442 handoffs in 53 restarts. Before the restarts, no container was handed to the same node twice.

`PlacementTest` asserts, for 2 to 60 nodes under shifting Zipf loads and for 600 nodes, that a container above the mean node
load ends up alone and that no other node exceeds 1.3 times the mean. It also asserts that 200 rounds of 3% noise cause
fewer than 15 moves.

## Ten times the fleet (simulation)

This is a simulation: 600 nearly idle nodes with 4,096 containers, one ZooKeeper server and one client run in one JVM, on
loopback sockets and an in-memory store without latency. All of them run production code: a3e01e5 with the controller of 7258862.
The figures are from one run that received about 4.4 cores of an overloaded machine.

```sh
mvn -pl server -am test -Dtest=ClusterScaleSimulation \
  -Dtest.methodTimeoutSeconds=3600 -Dtest.jvmTimeoutSeconds=0  # -Dsimulation.nodeCount=600 -Dsimulation.containerCount=4096
```

The results are the `RESULT` lines in `server/target/surefire-reports`. A failure lasts until each of its containers has
acknowledged an append. Takeovers and bytes include the following second.

| Event | Duration | Takeovers | Sent by ZooKeeper |
|---|---|---|---|
| Idle | 5 s | 0 | 0.4 MB |
| Crash of a node; of the controller | 299; 1,329 ms | 8; 8 | 1.2; 3.0 MB |
| Silence of a node; of the controller | 2,170; 1,792 ms | 8; 8 | 1.2; 1.8 MB |
| Join, including the 5 s before a new node's first handoff | 5.3 s | 5 | 2.6 MB |
| Rolling restart of 60 nodes, with that delay for each | 438 s | 560 | 208 MB |
| Crash of 200 nodes | 6.7 s | 1,364 | 32 MB |

ZooKeeper held 600 connections and 1,231 watches, and the process 21 file descriptors a node.

## Outage and overload

Six clients offer 14 KB appends, and drop those that find their buffers full. No node exited, and every accepted byte was stored.
Peak RSS is that of the largest node since its start.

`bin/epochstore verify outage --output-directory run` on 3c22bb5: two nodes at 25 MB/s each, on 6 cores.

| Phase | Store requests/s | Unacknowledged at the end | Peak RSS |
|---|---|---|---|
| Before, 15 s | 93 | 6 MB | 972 MB |
| Status 503, 150 s | 188 | 2,901 MB | 1,038 MB |
| No responses, 150 s | 30 | 2,901 MB | 1,039 MB |
| 15 s of load, after a drain of 5.0 s | 95 | 7 MB | 1,831 MB |

`bin/epochstore verify overload --output-directory run`: one node on one core of a busy machine, as of ca43d06.

| Phase | Offered | Acknowledged | Store requests/s | Peak RSS |
|---|---|---|---|---|
| Calibration, 15 s | Saturating | 539 MB/s | 216 | 1,626 MB |
| Overload, 60 s | 1,616 MB/s | 571 MB/s | 231 | 1,643 MB |
| 15 s of load, after 2,793 MB drained in 4.5 s | 25 MB/s | 25 MB/s | 79 | 1,643 MB |

## Congested network

`testing/harness/congested-network SCENARIO DIRECTORY` offers 18 MB/s for 150 s to six nodes that can each send 12 MB/s to four buckets,
through deep queues. It exercises the [damping of failovers](../decisions/congestion.md). Each row is one run of 3c22bb5 on 12 cores.
Subscriptions were verified, but there was no read-back or validity check.

| Scenario, from second 15 | Failovers of live nodes | Handoffs | MB sent by clients | Highest p99; in the last 30 s |
|---|---|---|---|---|
| `burst`: 63 MB/s for 20 s; 3,600 MB in total | 0 | 3 | 3,684 | 36.7; 1.6 s |
| `slow-node`: one node can send 3 MB/s; 2,700 MB | 0 | 6 | 2,790 | 19.5; 2.4 s |
| `slow-bucket`: 0.25 to 1.5 MB/s a node for 40 s; 2,700 MB | 2 | 13 | 2,879 | 40.4; 2.2 s |

A slow bucket delays every container, because each log is striped over all buckets and commits in order.
Checkpoint uploads share the queues with log writes, which causes the remaining latency of seconds.

## Commit interval and hedging

One node with a quarter of the main job, seeds 1 to 3, on 4 cores, as of d297022. [The journal](../decisions/commit-latency.md) has more settings.

```sh
bin/epochstore bench workloads/fleet-slice.json --set nodes=1 --set containers=8 --set segments=1250 --set writers=5625 \
    --set rateMBps=46.875 --set 'faults=[]' --set warmupSeconds=10 --set durationSeconds=50
```

| Store | `--node-setting` | `ackP99Ms` | `putsPerGB`, at most | `requestDollarsPerTB`, at most |
|---|---|---|---|---|
| `s3-standard` | | 247, 241, 240 | 2,446 | 12.5 |
| | `commit-interval=100ms` | 260, 255, 253 | 2,427 | 12.4 |
| `s3-express` | | 68, 65, 64 | 6,221 | 16.2 |
| | `commit-interval=100ms` | 152, 147, 141 | 2,431 | 11.3 |
| `s3-standard`, 0.2% of requests 100 times as slow | | 319, 328, 282 | 2,453 | 12.5 |
| | `hedge-delay=1m` | 8,708; 8,212; 8,831 | 2,351 | 12.0 |

## Command line

Wall time in seconds of `bin/epochstore COMMAND >/dev/null` on a segment of random bytes, on e82f7c3, against a new
`bin/epochstore dev --profile s3-standard` with its data in tmpfs. All processes shared 24 cores at a load average of 40 to 88.
The 3 GB segment was compacted before the reads. Start-up dominates the small input.

| Command | 1 kB | 1 kB without the AOT cache | 3 GB |
|---|---|---|---|
| `segment append NAME FILE` | 1.8, 1.5, 1.5 | 2.2, 1.9, 2.5 | 8.6, 8.9, 9.2 |
| `segment read NAME` | 1.4, 1.4, 1.6 | 2.0, 1.9, 2.4 | 10.1, 7.1, 6.2 |
| `segment tail NAME --offset 0` | 1.5, 1.3, 1.5 | 1.9, 1.8, 2.4 | 9.3, 6.7, 6.6 |
| `export NAME --store URI` | 1.9, 1.7, 1.8 | 2.0, 2.2, 2.6 | 6.5, 5.4, 5.3 |
| `fsck --store URI` | 2.8, 2.5, 2.6 | 3.0, 3.3, 4.5 | 11.2, 9.9, 8.9 |
