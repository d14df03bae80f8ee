# Takeover time and client stalls

## Problem

Planned takeovers took 900 ms or more, and stalls exceeded 500 ms. The runs below are `takeover-storm.json` cut to 33
moves and one kill, on 16 cores of a shared machine, once each. The emulator lagged in all of them, so they are
indications. The S3 transport was replaced in the same period, so the first gain is not isolated.

| Step | Handoff, warm nodes | Planned stall, warm nodes | Worst planned stall | Crash stall |
|---|---|---|---|---|
| Start, at a load average near 100 | 666 to 2,916 ms | not recorded | 6,238 ms | 6,865 ms |
| Prefetch without probes | 329 to 605 ms | 287 to 603 ms (next run) | 854 ms | 1,590 ms |
| Client keeps late replies; node warm-up | similar | 204 to 391 ms | 694 ms | 936 ms |

## Findings

- **The prefetch was a full read-only recovery**: five or more rounds, then the tables. It needs no consistency, because
  the claim verifies the end. It now reads exactly what the owner has committed, and loads tables beside the log. If a slot
  is missing it still recovers in full, since a handoff would turn a loss that the next checkpoint heals into an outage.
- **The hint of an operator's move was arbitrarily old**, which cost search rounds. The target now asks the owner.
- **Wrong guess: the stall was made of store round trips.** Printing the send time of each takeover's slowest append
  showed that it was sent before the handoff began. The first redirect made the client drop its outstanding replies, so
  appends that the old owner committed waited for the new one. The client now waits for those replies.
- **A new JVM is the remaining worst case.** A node now runs a failover and a handoff on an in-memory store before it
  joins. Prefetches on a restarted node took 326 to 437 ms before and 281 to 311 ms after; warm nodes need about 150 ms.
  The warm-up loads classes but compiles little, and does not cover gRPC.
- In `zombie.json`, handoffs to a new node still took up to 1,567 ms, five at once. With a slow start (1, 2, 4 handoffs)
  and 384 startup GETs, measured together, the worst took 1,002 ms and stalled for 715 ms.
- **Without a hint**, the first journal round now probes every 32nd slot instead of exponential offsets: 10 round trips
  and 951 requests in the worst stopped-owner case, against 11 and 896.
- Not built: sealing while the log drains. An owner's seal states that all earlier slots are committed.

## A change of measure

`crashStallMaxMs` was the whole latency of an append in progress. `kill-with-delayed-writes` holds PUTs for a second before
the signal, so `zombie.json` reported 2,468 ms, although the figure is defined from SIGKILL. It now counts from the signal,
which gives about 1,428 ms for that run (computed from its slowest appends, not rerun) and about 140 ms less for a plain
kill. The system did not become faster, and `ackMaxMs` keeps the whole latency.

A planned stall of 1,053 ms in `history.json` belonged to a container whose new owner was killed as a move ended. A stall is
the worst latency until 5 s after the container serves, with no exception for another fault, so that attribution is right and
was kept. `longestPlannedStalls` now names the container and the second, which makes such an overlap visible.

## Handoffs to a new JVM

Temporary timestamps split a handoff between warm nodes into about 80 ms for the last commit, 40 for the seals, 60 for reading
them, 30 for the claim, 15 for loading rows and 110 for the first commit. A new node differed mainly after the claim: it
replayed the live log for every writer in interpreted code.

Each row is one local run with four restarts, two nodes and two containers of 6 MB/s, all on 4 cores. The third and fourth were
invalid, since the emulator lagged. Each row includes those above it, and the last two also unrelated changes.

| Variant | Claim to first PUT on the new node, ms | Worst planned stall, ms |
|---|---|---|
| Start | 115, 118, 174, 210 | 1,036 |
| Inherited log checkpointed after the first commit; a second prefetch if the journal grew | 93, 104, 116, 148 | 956 |
| In-process warm-up with 300 writers and four handoffs | 63, 86, 92, 116 | 675 |
| AOT cache (with a profiler attached) | 13, 20, 21, 33 | 552 |
| `AOTCompileEagerly` | 20, 37, 39, 52 | 895 |

The cache gained more than the warm-up, which does not cover gRPC. Both stay: the warm-up needs no installation step, and it
initializes the classes whose methods the JVM then compiles from the cached profiles. The cache with the old, small warm-up has
only one run, on an overloaded setup (worst stall 892 ms against 1,238).

`rolling-restart.json` on an idle machine, three variants at once on 10 cores each:

| Variant | Planned stall p50, p99 (seed 1) | The same (seed 2) | Takeover p99 |
|---|---|---|---|
| Warm-up only | 440, 720 | | 768 |
| AOT cache | 398, 570 | 402, 786 | 642, 708 |
| **With `AOTCompileEagerly` and `SkipTier2IfPossible`** | 439, 611 | 342, 540 (invalid) | 962, 682 |
| The same with [medium inlining limits](jvm-options.md) | | 382, 543 | 1,165 |

The target of 500 ms is still missed. These runs cannot rank the last three rows, so CPU time decided. Several of the longest
stalls began in a drain, when a node hands over all its containers at once. Compiler threads took about half of a new node's CPU
time in the 1.2 s after its first claim (without eager compilation).

Not built: passing the seals' content in the handoff response, which saves a round trip but changes the safety argument.

## Delaying the first handoff

Placement now starts no handoff to a process for 5 s after its admission. These runs of `rolling-restart.json`, with 2 cores a node and
35 MB/s, alternated on a shared machine at a load average of 27 to 91. They used a prototype with a switch. An asterisk marks an invalid run.

| Delay | Planned stall p50, ms (seeds 1, 2, 3) | Planned stall p99 | Takeover p99 |
|---|---|---|---|
| None | 397, 1,132\*, 568\* | 2,043, 2,310\*, 1,401\* | 2,400, 5,140\*, 2,111\* |
| **5 s** | 319, 344, 440\* | 409, 512, 662\* | 545, 705, 767\* |

No other delay was tried. In the prototype one starting node blocked all balancing and drains, so continual joins could have starved
both. The balancer now ignores such a node, and a drain waits for it only if no other has under half the mean load. Two
unpaired runs of this rule, at a load average of 89 to 113, had a stall p99 of 1,431\* and 936 ms. The 500 ms target is thus not shown to be met.
Not built: joining only when the compiler is idle, which would also delay the recovery of a whole cluster.

On real machines, a failover gave 6 of 11 containers to a process under 10 s old, because it was empty, and appends stalled for 16.7 s.
A process under 30 s old now gets only an equal share. Local runs (4 nodes with 2 cores, the hottest killed 8 s after a restart began)
do not show a gain: crash stalls were 4,387, 894 and 1,806 ms before, and 3,484, 1,184\* and 678\* ms after.

## Invalid runs of `zombie.json`

Both runs on an idle machine were invalid, because the emulator lagged. The suspected cause is page faults: in a smaller run, the store
held 1,782 MB with 1,040 MB preallocated, since the estimate left out expired bytes. The estimate is corrected. The next run
was on 16 cores at a load average near 100. It was invalid too, with no violation, a takeover p99 of 1,695 ms, and planned,
crash and silent stalls of 828, 1,549 and 3,275 ms. A run alone on 32 idle cores was still invalid, so that guess was wrong or incomplete.

## Read-ahead after a move

On separate machines, readers that caught up after a move delayed the new owner's PUTs by seconds. `ReadAheadThrottle` halves
the node's read-ahead while commits are slow. In `LongReadTest`, where one reader saturates a simulated link, the median append
fell from 1,100 to 325 ms and the p90 from 1,150 to 450 ms, and the read took as long as before. The p99 barely changed (1,175 to
1,050 ms), since the throttle acts only after slow commits. It has no comparison on a real network. A store whose commits always take
over 300 ms gets a sixteenth of the read-ahead.

## Catch-up readers

`catchUpMBpsPerReader` rose from 6.9 to 9.4 in `history.json` after a change of the harness, not of the read path. It had requested
each segment's state between the lookup and the read, and had applied the rate limit to each part separately. The rest is
two store round trips for 1.1 MB.

## A handoff without seals

The old owner now creates the next record, and the target [confirms it](second-claimant.md). Each row is one run on a shared machine, at a load average of 30 to 65 on 32 cores.

| Run | Steady p99, ms | Planned stall p50, p99 |
|---|---|---|
| `takeover-storm` | 265 | 319, 457 |
| `rolling-restart`, with short commit periods at the start of an epoch | 271 | 332, 530 |
| The same code; a storm of 30 moves on two nodes, with `commit-interval=44ms` | 161 | 233, 291 |

In the first run, the last commit and the claim took 96 ms at the median and 184 at p99, and the confirmation 36 and 77. A stall is the slowest append in 5 s, so
it cannot be much below the steady p99, which the commit interval of 140 ms decides. The short first periods were not measured alone.

`hot-container` stalled for 7.2 and 7.6 s at a load average above 70, although its grant and confirmation took 250 ms: the new owner ingested only about 300 of
400 MB/s. One run of e1a485d without an AOT cache stalled for 9.2 s, so these runs say little about the handoff.

## Ticks and table rows

These changes follow from the code. No idle machine was available, so **their gain is not measured**.

| Step of a stall | Store round trips | Change |
|---|---:|---|
| An append waits in the owner's socket for the next tick, and is then refused | 0, up to 160 ms | The socket is read every 10 ms, so the owner commits it |
| The owner's last commits | 1 | Their responses are read every 10 ms, instead of up to 130 ms after the request |
| The epoch record; journal slot 1 and the witness | 2 | |
| The resent append waits in the target's socket for its tick | 0, up to 160 ms | As in the first row |
| The rows of the first appends | 0, or 1 to 2 beyond the prefetch | The prefetch covers 16,384 rows of a table instead of 4,096, and the claim does not scan them again |
| The first commit | 1 | |

`HandoffWarmUpTest` blocks all table requests after the prefetch of 1,000 segments with 2,000 active writers. The appends already committed before the change, but not with 9,000 idle writers between the active ones.
On separate machines before the change, a quiet handoff took 500 to 700 ms for its prefetch, during which the owner serves, 130 to 270 ms until the grant, and 90 to 110 ms more until it served.
