# What broke on 60 machines

Hardware and the reported figures are in [docs/fleet.md](../docs/fleet.md).

## Injecting faults without a control channel

Distributed runs reported no node CPU or RSS, and left node faults to the operator. An agent that accepts commands could
select the hottest node, but needs authentication and is itself affected by partitions. Instead, `bench host` and
`bench control` compute one schedule from the seed. The cost: no `"target": "hottest"`, and the operator still applies partitions.

## The runs

| Run | Outcome |
|---|---|
| 6 nodes with 2 cores | One of two generators started late. The other's p99 reached 6.9 s in a rolling restart, so we used 4 cores |
| Fleet, first attempt | The controller exited: 30 s was too short to settle the warmup, which expires 3.8 million history chunks |
| Fleet, reported | Backlog on the hottest segments from second 10, median latency of seconds from second 300, then full emulators |
| Zipf 0.7 | One generator of 24 started late. For 280 s, a sampled generator's p99 was mostly 250 to 330 ms, and 365 s had only 30 failovers for 7 failed nodes. Then the emulators filled. Not verified |
| Zipf 0.7, 260 s, 20 restarts | One generator's machine was lost before its result was copied. The other 23: 1,273 of 1,440 MB/s, p99 121 s, 1,087 unexplained takeovers, 2,680 MB RSS. One violation (unanswered appends); no leaked or missing object; 229 GB read back |

The last two used the same machines, and we do not know why they differ so much. The last had a later build (including
342ac7c, more frequent commits), a shorter warmup that left history deletion in the load, generator heaps that were not
pre-touched, and another cluster's read-back on the same network. A regression is not excluded.

## Open problems in the product

- **Congestion causes repeated failovers.** Nodes whose processes were running left the live set and returned: up to eight
  departures for one node in the reported run, where 211 handoffs also timed out. Clients resend after each move. In the last
  run, generators sent 92 MB/s each for 62 MB/s offered, and throughput kept falling. The log did not give the reason for a
  departure, so we could not tell the 2 s heartbeat timeout from the 2.2 s store timeout. The controller now logs it. Next, try a
  cluster-wide limit on failovers of nodes that still hold a ZooKeeper session.
- **RSS exceeds 2,048 MB** under backlog.
- **One slow bucket can delay every container,** because each log is striped over all buckets and commits in order. When median
  latency was seconds, one emulator's connections had a median round trip of 229 ms, against 24 to 85 ms for the others.

## Wrong guesses

- We sized the network by each machine's total. The limit was one connection: 48 MB/s, with its tunnel limited by the receive
  window 82% of the time and the generator 65% idle. A shard sends a whole segment over one connection.
- We estimated at most 650 GB of objects, and 780 GB was not enough. The store held about 630 GB at second 500, and 269 GB after settling.
  The probable cause is that packs mix expired and retained segments, and stay for at least five minutes.
- Running two fleets at once saved time, but made neither result attributable.

## Harness bugs

Both are fixed, but the fixes have not run on a fleet.

- The controller took every garbage sample, however late. Polling 26 emulators took longer than the 250 ms interval, and settling
  began 3.5 minutes late. Retention continued meanwhile, so the read-back covered mostly long-retention segments.
- The controller loaded history into the emulators only after all nodes had joined. Generators that read it earlier reported
  missing objects, and that run was discarded.

A third made ten `STRAY_BYTES` reports meaningless. `LoadWriter.onFailed` recorded an `OutcomeUnknownException` as a rejection, so
an append that committed just before its client closed counted as stray. While an append was unanswered, the check of the
length was skipped altogether. The checker now identifies such bytes by their content (`SuffixMatcher`). With clients that were
aborted at the end of `smoke`, the old checker reported stray bytes and the new one only the failed requests. The fleet's store
no longer exists, so its ten reports could not be rechecked.
