# What broke on 60 machines

Hardware and the reported figures are in [docs/fleet.md](../../docs/fleet.md).

## Injecting faults without a control channel

Distributed runs reported no node CPU or RSS, and left node faults to the operator. An agent that accepts commands could
select the hottest node, but needs authentication and is itself affected by partitions. Instead, `bench host` and
`bench control` compute one schedule from the seed. The cost: no `"target": "hottest"`, and the operator still applies partitions.

## First attempt

| Run | Outcome |
|---|---|
| 6 nodes with 2 cores | One of two generators started late. The other's p99 reached 6.9 s in a rolling restart, so we used 4 cores |
| Fleet, aborted | The controller exited: 30 s was too short to settle the warmup, which expires 3.8 million history chunks |
| Fleet, completed | Invalid: 1,380 MB/s, p99 418 s, 33 violations, 347 unexplained takeovers. Backlog on the hottest segments from second 10, median latency of seconds from second 300, then full emulators |
| Zipf 0.7 | One generator of 24 started late. For 280 s, a sampled generator's p99 was mostly 250 to 330 ms, and 365 s had only 30 failovers for 7 failed nodes. Then the emulators filled. Not verified |
| Zipf 0.7, 260 s, 20 restarts | One generator's machine was lost before its result was copied. The other 23: 1,273 of 1,440 MB/s, p99 121 s, 1,087 unexplained takeovers, 2,680 MB RSS. One violation (unanswered appends); no leaked or missing object; 229 GB read back |

The last two used the same machines, and we do not know why they differ so much. The last had a later build (including
342ac7c, more frequent commits), a shorter warmup that left history deletion in the load, generator heaps that were not
pre-touched, and another cluster's read-back on the same network. A regression is not excluded.

Machine faults on 6 nodes, under a few MB/s of `verify record`, gave no violation in 1,655,318 appends.

### Product faults

- **Congestion caused repeated failovers:** up to eight departures of one live node, and 211 handoffs that timed out. See [congestion.md](../decisions/congestion.md).
- **RSS exceeded 2,048 MB** under backlog. See [memory-pool.md](../decisions/memory-pool.md).
- **One slow bucket can delay every container,** because each log is striped over all buckets and commits in order. When median
  latency was seconds, one emulator's connections had a median round trip of 229 ms, against 24 to 85 ms for the others.

### Wrong guesses

- We sized the network by each machine's total. The limit was one connection: 48 MB/s, with its tunnel limited by the receive
  window 82% of the time and the generator 65% idle. A shard sends a whole segment over one connection.
- We estimated at most 650 GB of objects, and 780 GB was not enough. The store held about 630 GB at second 500, and 269 GB after settling.
  The probable cause is that packs mix expired and retained segments, and stay for at least five minutes.
- Running two fleets at once saved time, but made neither result attributable.

### Harness bugs

- The controller took every garbage sample, however late. Polling 26 emulators took longer than the 250 ms interval, and settling
  began 3.5 minutes late. Retention continued meanwhile, so the read-back covered mostly long-retention segments.
- The controller loaded history into the emulators only after all nodes had joined. Generators that read it earlier reported
  missing objects, and that run was discarded.

A third made ten `STRAY_BYTES` reports meaningless. `LoadWriter.onFailed` recorded an `OutcomeUnknownException` as a rejection, so
an append that committed just before its client closed counted as stray. While an append was unanswered, the check of the
length was skipped altogether. The checker now identifies such bytes by their content (`SuffixMatcher`). With clients that were
aborted at the end of `smoke`, the old checker reported stray bytes and the new one only the failed requests. The fleet's store
no longer exists, so its ten reports could not be rechecked.

## Second attempt

### Measuring the machines first

One connection carried 47 to 176 MB/s, depending on the pair. Four carried about twice that, and 16 no more. CUBIC instead of BBR, and a
4 MB receive buffer, left the slow pair at 47 and 92 MB/s. The first touch of memory cost 3 to 5 s a GB, and again after it had been
free for 8 s. Emulators and generators therefore touch their memory before the run.

### Harness changes

| Problem | Options | Choice |
|---|---|---|
| One link cannot carry a 77 MB/s segment | Shard generators by writer, or relay the writers through other machines | Relay (`--writer-proxies`). A generator verifies reads against all acknowledgements of a segment, so sharding by writer would defer those checks to a merge of traces. It was not built. The proxies' own gain was not isolated |
| Late generators | A longer lead time, or choose the time once all are prepared | `--start-time-file`, and a process may join during the warmup. In two runs the file arrived 1 to 2 s after the start, without harm |
| Full emulators | Spill to disk, or more machines | More machines. With separate packs for short retention, the buckets' peaks added up to 431 GB of 840 |
| `format` got HTTP 507 from an empty emulator | | Preallocation held every block while the port was open. Allocations now wait for it |

### Runs

Code and machines both changed between runs, so no difference below belongs to one change.

| | 15 nodes, 430 MB/s, same hottest segment | Fleet | Fleet, reported |
|---|---|---|---|
| Commit | 0682ec7 | 812dac7 | 6ef4cb9 |
| Proxies | On the generators' machines | The same | On their own machines |
| Violations, unexplained takeovers | 0, 0 | 0, 0 | 0, 0 |
| Steady p99, p99, p99.9 (ms) | 13,812, 13,337, 21,709 | 362, 491, 11,452 | 291, 344, 1,330 |
| Planned, crash, silent stall (ms) | 12,485, 1,494, 2,873 | 2,916, 1,948, 3,252 | 2,429, 1,082, 2,980 |
| Tail delivery p99 (ms) | 3,514 | 18,973 | 1,512 |

- **A hot container did not catch up after a move.** Four or five writers with 1,024 unacknowledged appends of 8 KB, at 333 to 378 ms a
  commit, carried 65 to 80 MB/s of the 78 offered. With a window of 4,096, and drains that prefer restarted nodes, it catches up in seconds.
- **The adaptive commit interval slowed the hottest container.** Spacing chunks by half the commit latency gave 20 PUTs a second instead
  of 30, and a mean append of 215 to 255 ms on the node. Without that rule it is 142 to 176 ms.
- **Part of the hottest segment lagged by up to 16 s for two minutes** in the first fleet run, while its node was no slower than later. We
  suspect one writer's path through a busy generator's machine. It did not recur with separate proxy machines and larger generators.
- **A restart took 14 s with 64 buckets,** which the node checked serially. Three sampled restarts now took 3 to 5 s.

### Wrong guesses

- We blamed page faults for slow handoffs to new nodes. Touching the heap and 256 MiB of the region at start-up removed the memory growth, but the
  median only fell from 1,296 to 1,118 ms. The node with the longest stalls used over 2 cores in user mode for at least 10 s after its start, probably to compile.
- With 28 generators, seven held all long-retention segments (every fourth index), and the read-back took 250 s. With 29 it took 290 s, because
  one shard read at about 50 MB/s for three minutes, probably one segment over one slow link.

### Open problems

- Handoffs to a node in its first seconds. They are [now delayed](../decisions/handoff-latency.md#delaying-the-first-handoff), which has not run on the fleet. The median planned stall, 509 ms, is also above the p99 target.
- A slow bucket seems to limit all containers, and at 60 nodes overload then lowers throughput from 98 to 84 MB/s a node. The balancer made 287 moves in
  that run, settling included, although the load was even. We did not repeat it without the slow emulators.
- The checker reads the 10 s before a takeover at full speed, while the new owner catches up. We left that, since real readers may do the same.
