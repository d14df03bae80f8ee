# The independent check

## Problem

A checker that is written with the system shares its assumptions. The `verifier` module was written against the documented
guarantees and the API, and uses none of the benchmark's load generation or checks.

## Method

- **Self-describing payloads.** Each 7-byte word holds a payload id and its index, so a read is recorded as a few runs of
  words. With a checksum for each read, the checker would have had to guess where appends of unknown outcome lie.
- **Linearizability by sorting.** Length, start offset, the sealed and deleted flags and a writer's last sequence never
  decrease. Each call gives an upper bound at its start and a lower bound at its end, and no lower bound may exceed a later
  upper bound. Each value is checked by itself: there is no search for one order of all calls.
- **Raw calls to every node.** The Java client cancels an attempt when the route changes, so it hides a stale owner's answer.
- **A proxy for uploads.** The emulator's faults begin after a request has arrived, and MinIO has no fault control. A proxy
  stalls a PUT within its body on both stores, and reports its key and final status.

## Runs

The machine was shared, with load averages of 45 to 170. Restarting a node or ZooKeeper took up to 30 s, so faults lasted
longer than scheduled. The runs are of successive commits. A history entry is a call or a fault.

| Run | History entries | Faults | Longest call | Violations |
|---|---|---|---|---|
| `faults`, seed 1, 45 s, 24 segments | 74,481 | 15 | 46.0 s | 79, all of the first latency check (see below) |
| Seed 2, 150 s, 12 segments | 194,265 | 70 | 13.7 s | 0 |
| Seed 3, 120 s | 60,283 | 34 | 23.9 s | 0 |
| Seed 4, 120 s | 70,663 | 35 | 29.1 s | 0 |
| Seed 5, 120 s | 92,885 | 40 | 13.4 s | 0 |
| Seed 6, 120 s, at 1b27b72 | 150,966 | 54 | 13.2 s | 0 |
| `zombie` on the emulator, at 1b27b72 | 37,918 | 1 | 4.1 s | 0; 8 fenced chunks deleted |
| `zombie` on MinIO, at 1b27b72 | 44,976 | 1 | 31.8 s | 0; 9 fenced chunks deleted |
| `zombie`, mutant without the ownership confirmation | | 1 | 10.7 s | 350 |
| `zombie`, mutant that takes a seal for its own write | | 1 | 10.8 s | 375 |

The two `zombie` runs took 93 s and 111 s in parallel. `record`, `read-back` and `check` passed as separate processes against a
local cluster with a restart; they have not been run across machines.

## Bugs found

**Every node exited during a store outage (fixed).** At 25 MB/s each, both nodes died with `OutOfMemoryError: Java heap space`.
An append that waited for a log slot kept its gRPC request, which is on the heap. The append budget is 704 MiB, and the heap
512 MiB. A request also carries appends of several containers, so a small waiting slice kept bytes that no budget counted;
a smaller budget would not have fixed that. An append that must wait was then copied to its own direct buffer. The simulator has
no heap limit, so its outage test passed. The last section describes the test that covers it now.

**Resident memory exceeds 2,048 MB after an outage (reduced since; see the last section).** It reached 2,334 MB. The JVM's heap and direct memory limits
leave 35 MB for everything else.

**Unexplained.** With seeds 1 and 4, ZooKeeper was up for 3 to 4 s between two outages, and a container without an owner was
not taken over in that interval. Each was served within 6 s of ZooKeeper's next return. The logs do not show the cause.
The current code does not show it in the simulation: `FailoverScenarioTest.crashedOwnerIsFailedOverBetweenTwoOutagesOfZooKeeper` serves all containers within 3 s of ZooKeeper's return.

## Mistakes in the check

- The first latency check failed on a call whose owner was killed while ZooKeeper was down for 34 s. No failover is promised
  then. The check now subtracts recorded ZooKeeper downtime, and keeps its 30 s limit. ZooKeeper faults run one at a time, so
  nothing is subtracted twice.
- The first `zombie` scenario passed with the mutant that ignores seals: the resumed owner stopped as fenced before it
  acknowledged anything. It is now denied ZooKeeper, its peers and the epoch records for 10 s, and the mutant fails.
- The first overload run calibrated a cold JVM at 198 MB/s, which then served 367 MB/s. A warm-up narrowed that to 323 and
  447 MB/s. The client buffers were full in both runs, so the node was saturated.

## Repetition after the last fixes

Commit fcf5d9d, with unused seeds and all four runs in parallel on 32 shared cores. The engineer who ran them wrote the
[suspect intervals](../decisions/commit-clock.md), and no other part of the product or the verifier. The verifier injects no clock faults.

| Run | History entries | Faults | Longest call | Violations |
|---|---|---|---|---|
| `faults`, seed 101, 120 s, 12 segments | 180,524 | 68 | 11.5 s | 0 |
| Seed 102 | 172,915 | 68 | 8.6 s | 0 |
| Seed 103 | 151,065 | 61 | 11.0 s | 0 |

`outage --seconds 60` passed. Its backlog of 2,799 MB drained in 10.0 s. Peak RSS was 2,017 MB, only 31 MB below the target.

**A removed test had no replacement.** Commit 45c6cf3 moved the copy of waiting payloads into `AppendCall`, and removed
`waitingAppendsReleaseTheirRequests`. Its own tests covered only the parser. `WaitingAppendMemoryTest` now measures a node's
buffers while an append waits for a log slot. The copy no longer depends on the kind of wait, so one kind is enough. The test
fails if the copy is on the heap, or if its buffer is as large as the whole request.

## A regression in the zombie scenario's set-up

From `49f0d38` on, `LocalCluster` fixed the nodes' store URI before the scenario could point it at its proxy. No upload
stalled, and the scenario failed with a timeout, as it is designed to. The URI is again read at each launch; the
scenario is unchanged.

## Repetition after the threading, memory and failover changes

The engineer who ran these checks wrote none of the product. The runs shared 16 cores, at load averages of 15 to 200.
The nodes of 1f13488 and 338c919 used the AOT cache.

| Promise | What could break it since 9e07973 | Checked by |
|---|---|---|
| Durable appends, contiguous reads, linearizable lengths | Shared buffers, containers that change threads, the commit policy | `faults` |
| Fenced epochs have no effect; exactly garbage is deleted | Hedged PUTs, checkpoint layout | `zombie`, whose logs show both copies of a stalled PUT; `faults`; `fsck` |
| Bounded takeover | Damped failover | `faults`, but only against 30 s |
| Exactly once, in order; definite errors; writer fencing | Bulk connections, the window of 4,096 | `faults`, after gap 1 was closed |
| A resend returns its original offset | The window of 4,096 | `faults`, after gap 2 was closed |
| Seals, names, truncation, time lookups | The threading and retention changes | `faults` |
| Bounded memory, and a backlog that drains | The memory pool | `outage`, `overload`. They print the RSS and assert no limit |
| Deploy and rollback, one node at a time | New peer and assignment fields | No command; run by hand below |

`verify` does not cover TLS, clock faults, a suspended machine, or a status 200 that carries an error.

**Gap 1.** A recorded writer had at most 8 appends in flight, so it never filled its window and hardly reached 2 MiB. Now 1 batch
in 50 has 512 appends, and 1 in 500 has 4,196. **Gap 2.** `UNKNOWN_OFFSET` was always accepted. It is now a violation unless an
earlier attempt returned the offset. Both changes are in 2fd11ec, and a second engineer reviewed them.

A node of 9e07973 keeps 1,024 offsets, so it served as the broken system for a new client. With 1 full batch in 20, a 20 s run
had 12,288 violations on it, and none on 1f13488. With the committed 1 in 500, a 45 s run without faults missed the defect.
Clients must therefore also be rolled back before nodes, which the changelog now says.

| Run | Commit | History entries | Faults | Longest call | Violations |
|---|---|---|---|---|---|
| `faults`, seed 9201, 120 s, 12 segments | 1f13488 | 149,074 | 56 | 14.1 s | 0 |
| Seed 9202 | 1f13488 | 152,864 | 54 | 6.8 s | 0 |
| Seed 9203 | 1f13488 | 160,637 | 56 | 6.1 s | 0 |
| Seed 9204 | 1f13488 | 173,891 | 61 | 6.1 s | 0 |
| Seed 9205 | 1f13488 | 180,872 | 61 | 6.8 s | 0 |
| Seed 9301, with both gaps closed, no AOT cache | 764ecec | 415,085 | 55 | 17.7 s | 0 |
| Seed 9401 | 338c919 | 479,866 | 64 | 9.0 s | 0 |
| Seed 9402 | 338c919 | 438,573 | 65 | 13.2 s | 0 |
| `zombie`, seed 9206 | 1f13488 | 37,797 | 1 | 3.1 s | 0; 8 fenced chunks deleted |
| Seed 9207 | 1f13488 | 36,593 | 1 | 4.1 s | 0; 10 deleted |
| Seed 9302, with both gaps closed, no AOT cache | 764ecec | 79,744 | 1 | 3.9 s | 0; 6 deleted |
| Seed 9403 | 338c919 | 95,142 | 1 | 3.4 s | 0; 4 deleted |
| Upgrade, seed 9001, 200 s, no AOT cache | dec3da8 | 313,055 | | 3.5 s | 0 |
| Upgrade, seed 9002, 200 s | 1f13488 | 322,687 | | 3.4 s | 0 |

At 1f13488, `outage --seconds 60` passed: 2,757 MB drained in 12.8 s, and peak RSS was 2,022 MB, only 26 MB below the target.
`overload` passed: 2,748 MB drained in 3.6 s, and peak RSS was 1,911 MB. It calibrated 501 MB/s, but the node then served 732 of
the 1,502 MB/s offered, so the load was twice the capacity instead of three times.

### Upgrade from 9e07973

The old build's `verify record` ran against three old nodes with six containers. The nodes were replaced one at a time, the
second after SIGKILL, and the third was then rolled back and upgraded again. Each of the first four replacements was followed by
18 moves. While versions were mixed, one node of each version was paused for 4 s, and all containers compacted, collected and
audited. `read-back` used restarted nodes. Both versions of `fsck` found nothing after either run.

Seed 9002 had 24 handoffs and 3 failovers from old to new, and 19 and 2 from new to old; all 72 move commands succeeded. With
seed 9001, at a load average of 130, nine move commands exceeded their 5 s connect timeout, one named a node that was not
live, and the load ended before the last replacement was complete.

### Bulk writers with small budgets

`bulk-writers.json` ran with 128 MiB each of `append-memory`, `read-memory` and `compaction-memory`, and 16 MiB of
`metadata-cache-memory`. Each run had 7.2 GB in 1.7 to 1.8 million appends, and no wrong byte, leaked object or missing object.
In the last run, `ss` showed up to seven connections from the generator to each node.

| Seed | Commit | Load average | Takeovers | Slowest append | Violations |
|---|---|---|---|---|---|
| 9100, no AOT cache | dec3da8 | 130 | 38 | 51.4 s | **5 `REQUEST_FAILED`**; the figures are invalid, and 2.0 GB expired unread |
| 9101 | 1f13488 | 15 | 37 | 5.7 s | 0 |
| 9100, no AOT cache | 2fd11ec | 17 | 45 | 6.6 s | 0 |

**The failure was the harness's.** Moves were refused with "no live node has the id node-2". That node had restarted while the only
other running node, the controller, was paused, so its admission took 5.8 s and the refusals were correct. The harness excused
refusals for only 5 s after the target's own fault. It also retried without a delay and counted each attempt, so it reported 200 faults
instead of 32. It now requests no move while the topology lacks the target, until 5 s after the latest fault of any node, ZooKeeper
or the store, and at most 30 s after the target's own. So the limit is unchanged for a single fault, and higher for overlapping
ones. A reviewer objected to the first version, which always allowed 30 s, and proposed this rule. A seed does not fix the timing, so the last
run does not show that the same interleaving now passes.

The 51 s were the backlog of one container, which changed owners five times meanwhile. Restarts took about 25 s, so at times one
node with 128 MiB served all six containers. CPU starvation is the probable cause; no experiment isolated it.

## The check on real machines

The author of this check wrote none of the product. The machines' processors and tunnelled network vary in speed, so the times
below are not performance figures.

### Promises

The list comes from the product's requirements, the README and the manual. Promises that
[guarantees.md](../../docs/guarantees.md) already mapped to a check are not repeated.

| Promise | Gap | Now |
|---|---|---|
| One wrong clock or a suspension removes nothing early, and expiry resumes | No clock faults | `verify retention`; stepped machine clocks |
| Retention removes no byte before its age | 3 s of tolerance | None |
| Retention splits no append; a replaced limit has no effect, even through a delayed request | Any earlier limit excused a truncation, and limits never changed | `TruncationIsExact`; limits alternate |
| An acknowledged pause of retention survives ZooKeeper's data loss | Unchecked | `PausedRetentionRemovesNothing` |
| A create applies at most once | Unchecked | `CreatesApplyAtMostOnce` |
| A node keeps the offsets of 4,096 unacknowledged appends | 1 batch in 500, which also needed a failure; `SEQUENCE_EXPIRED` was accepted | A raw writer resends from a full window in every run |
| Listings omit deleted segments; a read respects its maximum length; a lookup by time is at most the length | Unchecked | Added to the existing checks |
| Valid requests get no `INTERNAL` error | It counted as an unknown outcome | A violation for raw calls |
| A rolling upgrade and a rollback lose nothing | By hand on one machine | Part of each run below |
| Memory is bounded for writers that acknowledge nothing | Unchecked | One experiment, below |
| Writer expiry, TLS, access control, unsafe bucket settings | | Only the product's own tests |

### Checks of single fixes

| Experiment | On eb8712b | After the fix |
|---|---|---|
| `verify retention`, seeds 21001 and 21003 | 3 violations: the pause was lost | 0 in 753,782 entries (48697e6) |
| Its suspensions alone, with delayed responses, seed 21002 | 705 early truncations and 15 skipping lookups were observed | Part of the run above |
| Suspensions that the owner survives, 30 random clock steps with kills, and an interval that ends before its start; seed 21004 | | 0 in 1,004,660 entries (48697e6) |
| 16,000 raw writers with 4,095 unacknowledged appends each, on one default node, with resends before and after SIGKILL | `OutOfMemoryError` below 8,000 writers, and again after the restart | Original offsets; at most 157 MB of heap after a full collection (9c3c771) |

The first `verify retention` missed the suspension defect on eb8712b. With the store's responses delayed by 1.5 s, so that the
owner commits before it learns the time, it found it. Neither passing run noticed the defect that d482293 fixed; the simulation did.

Reading the at-most-once create showed that a retry can be refused although its first attempt had applied, if the segment was deleted
in between. The documented meaning of a refusal was narrowed to segments that still exist, and the checks follow that.

### Method

Sixteen virtual machines had 49 cores: six nodes with default settings and 3 cores each, three ZooKeeper servers, four emulators with one
bucket each on disk, two generators and the recorders. There were 24 containers. `bench load` of eb8712b offered 75 MB/s to 3,000
segments, with churn, readers and 45 s of retention. The new build recorded 14 segments throughout, and eb8712b six for 300 s.

| Seconds | Faults |
|---|---|
| Throughout | A move about every 10 s. About every 18 s, one bucket gives errors, loses responses, cuts reads short or delays one node's writes |
| 35 to 180 | A rolling upgrade from eb8712b with one SIGKILL and one rollback. Meanwhile a 30 s pause with another node's power loss, and a partition of two nodes with an emulator's power loss |
| 190 to 245 | Five nodes' clocks are wrong by 20 s to 12 h, in both directions. Meanwhile two power losses and a 30 s pause |
| 262 to 287 | The store's clocks are 5 h behind, with a node's power loss |
| 298 to 354 | Two one-way partitions, while one node has 5% packet loss, duplication and reordering |
| 360 to 448 | Two ZooKeeper servers and a node lose power. Then ZooKeeper is erased, and a node is paused for 30 or 40 s |
| 460 to 545 | All emulators and a node lose power. A node's machine is destroyed and replaced |
| 570 to 595 | One bucket's clock is 4 h ahead, with a node's power loss |
| After 600, from run 3 on | Three nodes are restarted, paused, partitioned from the recorders, and lose power |

Afterwards all nodes were killed, ZooKeeper was erased and the emulators lost power. New processes served the read-backs, and `fsck`
read every retained byte. The limit of a call was 30 s, less the scheduled downtime of ZooKeeper; the store's downtime was not subtracted.

### Runs

| Run and seed | Commit | History entries | Load, GB | Takeovers | Longest call | Violations |
|---|---|---|---|---|---|---|
| 1, 21100 | 2c290de | 3,900,417 | 45.7 | 226 | 31.5 s | **1** of latency |
| 2, 21200 | 9c3c771 | 3,881,844 | 45.7 | 214 | 130.8 s | **2,028** of latency |
| 3, 21300 | 7ae47f9 | 4,189,315 | 51.7 | 223 | 34.9 s | **1** wrong answer, **1** of latency |
| 4, 21400 | 3c22bb5 | 4,400,238 | 51.7 | 250 | 34.1 s | 0 |

The recorders used the next two seeds. In no run did the generators' checks or `fsck` find a wrong, lost, leaked or missing byte or object.
The generators were late in runs 1 and 2, which invalidates only their performance figures.

### Failures

**Run 1: the latency check was wrong.** A subscription caught up over 646 MB in 31.5 s while no machine fault was active. The check timed
a transfer of unbounded size as one call. It now limits each stall to 30 s, and the whole to 30 s for each 256 MB. A second
review agreed, and noted that this is looser above 256 MB. Another subscription read 608 MB in 15.6 s; the difference is unexplained.

**Run 2: appends hung until their 120 s timeout (fixed in 4875336).** One of a client's bulk connections to one node carried nothing from
that node's power loss to the end of the run. gRPC waits without limit for the server's HTTP/2 settings, and its keepalive starts only
after them. A power loss alone did not reproduce it; a pause, a partition and then a power loss did. `ss` then showed sockets that had sent
their 70-byte preface and received nothing for 67 s. eb8712b hangs in the same way on a silent listener. A wrong guess was that a pause alone caused it.

**Run 2: ZooKeeper did not restart after a power loss (fixed in c8180b5).** Both servers exited with "No snapshot found, but there are log
entries", because ZooKeeper does not sync its first snapshot. Nothing failed over for 46 s, until the data was erased. One server had
failed likewise in run 1, unnoticed, since the other restored the quorum.

**Run 1: failover overloaded a cold node (changed in 26d64f2).** A node that had been live for 3 to 10 s got five containers
of two failed nodes. Its takeovers took 2.3 to 5.7 s, against 0.3 to 0.5 s elsewhere, and appends stalled for 16.7 s.

**Run 3: a create that reported "no effect" had applied (fixed by 3c22bb5).** Since 6b294a6 the client omitted the optional `expected_version` from its first
attempt, which the node therefore did not check, while the client assumed that it could not apply. Our reading of that commit had missed
this. `drainNode` had the same omission, already in eb8712b.

**Run 3: a slow subscription (not changed).** It caught up over 240 MB in 33.5 s, with no stall above 2.6 s, while half of the nodes had failed. Transfers
above 100 MB ran at either 7 to 17 or 22 to 140 MB/s. That fits the throttling of read-ahead while commits are slow, but no experiment isolated it.
No document promises a rate under overload. We did not relax the check a second time.

Run 3 exercised the ZooKeeper fix: both servers restored their snapshot. Its faults left no connection within its handshake, so four new recorders
then ran while all nodes were paused, partitioned and powered off (seeds 21303 to 21306). Fourteen such sockets existed, and none 16 s later. The longest
call took 16.3 s. The only violations were four more of the create.

**The earlier append of 51 s did not recur.** With its seed and budgets, eb8712b had a slowest append of 7.4 s on 3 shared cores, and 6.3 s on 24, at load
averages of 35 to 58. Fewer cores alone therefore do not explain it, and its cause remains unknown.

### The final code

Run 4 used the schedule of run 3, with new seeds. Its slowest append took 16.9 s. The generators verified 47.6 GB, and 29 KB expired before they
could read it. Its longest call was a subscription that caught up over 630 MB, which the check of run 1 would have reported.

The power loss of all nodes was repeated with seeds 21403 to 21406. Three recorders had no violation in 712,234 entries, and a longest call of 19.2 s.
The raw clients of one hung in their handshakes; unlike the Java client, they have no timeout for that. The fourth recorder started during the outage,
timed out while connecting, and left an empty history, which fails the check. It was not repeated.

| Local run on 3c22bb5 | History entries | Faults | Longest call | Violations |
|---|---|---|---|---|
| `faults`, seed 21411, 120 s, 14 segments | 671,230 | 68 | 11.3 s | 0 |
| Seed 21412 | 658,671 | 71 | 12.3 s | 0 |
| Seed 21413 | 741,654 | 67 | 6.4 s | 0 |
| `zombie`, seed 21414 | 135,065 | 1 | 3.4 s | 0; 8 fenced chunks deleted |
| `retention`, seed 21410 | 809,704 | 7 | 43.2 s; a suspension lasts 30 s | 0 |

Two scenarios were then made stricter. `zombie` assumed that checkpoints write no segment chunk below 8 MB, although they do from 2 MB; it now stalls the chunk of a
7 KB segment. `retention` now requires expiry after the store's clock was ahead. Both passed on the same product code, with seeds 21415 and 21416.

## Repetition for stored format 2

The author of this check wrote none of the product. The runs shared one machine with other work, at load averages of up to 94, without
an AOT cache. Each had 4 cores, except `zombie` and the first four of `faults` (8) and the benchmark (12). No run was repeated.

| Promise | Checked by |
|---|---|
| The core and API [guarantees](../../docs/guarantees.md) | `faults` for 120 s with 14 segments, `zombie`, `retention`, `all-faults.json` |
| Of concurrent opens of one writer id, one stays unfenced; within a client, the last | Writers |
| An altered resend gets `RESEND_MISMATCH` and stops its writer; an identical one gets its original offset | Writers |
| `flush` and `close` wait although the caller has cancelled or completed the futures | Writers |
| A listener's checked exception affects no other subscription | Writers |
| Format 1 opens with a live log, 0.1.0 clients keep working, and an old owner is fenced | Upgrade |
| Store copies, lost or damaged objects, `repair`, memory budgets, DNS, TLS, idle writers, closed standard input | Not checked |

*Writers* is a separate recorder with 65 threads on three Java clients. For 90 s, three nodes are killed, terminated and paused, and
containers move and compact. Restarted nodes then serve the read-back. A call may take 30 s.

*Upgrade* runs `record` (100 s), `read-back` and `check` of 29861ca. One of three old nodes is paused and two are killed. Three new nodes
start on the same ZooKeeper and bucket, and the old node resumes. The new `fsck` found nothing after any upgrade.

| Run and seed | Commit | History entries | Faults | Longest call | Violations |
|---|---|---|---|---|---|
| Writers, 31012, as the broken system | 29861ca | 41,168 | 11 | 8.6 s | 39,482, covering all four promises |
| `faults`, 31002 | c2c4135 | 622,910 | 52 | 14.3 s | 0 |
| `faults`, 31003 | c2c4135 | 636,296 | 50 | 4.2 s | 0 |
| `faults`, 31004 | c2c4135 | 563,500 | 53 | 9.6 s | 0 |
| `retention`, 31001 | c2c4135 | 591,546 | 7 | 58.7 s; a suspension lasts 30 s | 0 |
| `zombie`, 31005 | c2c4135 | 122,760 | 1 | 8.2 s | 0 |
| Writers, 31011 | c2c4135 | 18,222 | 13 | 28.1 s | 0; `fsck` reported 1 leaked chunk |
| Upgrade, 31021: controller paused for 30 s | c2c4135 | 327,051 | | 20.7 s | 0 |
| Upgrade, 31022: controller paused for 4 s | c2c4135 | 438,142 | | 8.0 s | 0 |
| Upgrade, 31023: 30 s, node id reused | c2c4135 | 426,624 | | 23.6 s | 0 |
| Upgrade, 31024: 25 s, new controller killed | c2c4135 | 431,660 | | 128.9 s | **56** of latency |
| `faults`, 32001 | 5126f67 | 592,801 | 63 | 8.3 s | 0 |
| Writers, 32011 | 5126f67 | 26,271 | 12 | 13.5 s | 0 |
| `faults`, 33001 | 58b7507 | 327,587 | 46 | 15.2 s | 0 |
| `faults`, 33002 | 58b7507 | 441,850 | 50 | 8.0 s | 0 |
| Writers, 33011 | 58b7507 | 15,731 | 14 | 32.1 s | **110**: 102 of latency, 1 timeout, 7 of the recorder |
| Upgrade, 33021: as 31024 | 58b7507 | 253,102 | | 27.7 s | 0 |
| Upgrade, 33022: 4 s, one new node killed | 58b7507 | 317,672 | | 7.8 s | 0 |
| Upgrade, 33023: 30 s, node id reused, new controller killed | 58b7507 | 275,198 | | 26.2 s | 0 |
| Upgrade, 33024: 4 s, all new nodes killed | 58b7507 | 336,005 | | 44.7 s | **35** of latency |
| `all-faults.json`, 33031 | 58b7507 | 410,543 appends | 41 | 9.2 s (append) | 0; the performance figures are invalid |

No run of the new code lost an acknowledged byte or gave a wrong answer.

**31024: containers failed over to the resumed old node (fixed in 58b7507).** The new controller admitted it, and it was the least loaded
node. It could not open format 2, and two containers stayed unavailable until the run ended. An older member is now not admitted.

**33024: an old node that never left the cluster (not changed).** It resumed before the new nodes had started, and became the controller.
It then assigned itself a format 2 container of a killed node, which was unavailable until the old process was killed 42 s later.
Every old process must therefore have exited before the new nodes start.

**33011: all nodes were down (not changed).** The schedule killed all three, and paused two of them during their restarts. The first reached
ZooKeeper after 17 s and became the controller 8 s later, and the containers served 5 s after that. A peer was paused at the start of those
8 s, so the join verification may have waited for it; no experiment isolated that. One `closeAndRemove` reached its fixed 30 s timeout.
The recorder then omitted that writer's seven payloads, which the check reported as never submitted.

**31011: the leaked chunk** was a log chunk of a paused and fenced owner. `fsck` ran about a minute after that takeover, and the run ended
before an audit had marked the chunk. The run on 29861ca had two leaked objects.

## Repetition for stored format 3

The author of this check wrote none of the product. Each run had 4 cores of a shared machine, at load averages of 20 to 95. Only the new
nodes of upgrade 42003 had an AOT cache. **The last pass, seeds 42001 to 42007, was not clean: run 42006 failed.** No run of the product lost an
acknowledged byte or gave a wrong answer.

| Promise | Checked by |
|---|---|
| The core and API [guarantees](../../docs/guarantees.md), over frames and gRPC | `faults`, `zombie`, `retention` |
| They hold while buckets fail, hang or slow down in turn; a chunk bucket can be added under load | `buckets`, which is new |
| An acknowledged append is in two of three log buckets; an empty bucket counts as unreachable; a lost one can be replaced | `buckets`: an even seed empties it, and an odd one makes it unreachable |
| Two seals fence a paused owner whose third log bucket accepts its chunk | `zombie --log-buckets 3`, which is new |
| 29861ca upgrades with a live log, and its clients keep working; log buckets can be added and retired under load | Upgrade |
| Retirement or a handoff with a deliberately paused owner, `relocate`, store copies, `repair`, the times in the health verdicts, a takeover bound below 30 s, TLS, MinIO, real S3, power loss, `outage`, `overload` | Not checked |

*Upgrade* runs `record` of 29861ca throughout, and the new `record` on the new nodes. Three old nodes with six containers get moves, a
compaction and a kill, and then all stop, which left 397 to 454 log chunks. The new nodes get moves, a kill, three log buckets, a
chunk bucket and a pause. With two format buckets, the log buckets are then retired; only in 42003 did the load last that long. All nodes
are killed before the read-back. `fsck` found nothing after any upgrade. Its rows add both histories.

`faults` and `buckets` ran for 120 s with 14 segments, unless stated. d76d4489 has the product code of 43be488a.

| Run and seed | Commit | History entries | Faults | Longest call | Violations |
|---|---|---|---|---|---|
| `buckets`, 41008, 5 s, 7 segments, mutant `ack-on-one-copy` | bde43e70 | 185,714 | 5 | 30.6 s | 7,001, of which 46 of durability |
| `zombie`, 3 log buckets, 41009, mutant `existing-copy-confirms` | bde43e70 | 102,144 | 1 | 8.3 s | 21, of which 12 of fencing |
| `retention`, 41001 | bde43e70 | 723,554 | 7 | 50.2 s; a suspension lasts 30 s | 0 |
| `faults`, 41002 | bde43e70 | 528,291 | 56 | 7.9 s | 0 |
| `zombie`, 41003 | bde43e70 | 114,334 | 1 | 5.9 s | 0 |
| `buckets`, 41004 | bde43e70 | 751,314 | 71 | 27.8 s | 0 |
| `zombie`, 3 log buckets, 41005 | bde43e70 | 132,789 | 1 | 7.4 s | 0 |
| Upgrade, 41006: SIGKILL, one bucket | bde43e70 | 498,424 | | 14.3 s | 0 |
| `buckets`, 41007 | bde43e70 | 628,249 | 68 | 24.4 s | 0 |
| Upgrade, 41010: SIGTERM, two buckets | bde43e70 | 412,981 | | 22.8 s | 0 |
| `buckets`, no log bucket, 41011 | aec04704 | 317,410 | 73 | 13.7 s | 0 |
| `buckets`, 1 log bucket, 41012 | aec04704 | 485,586 | 71 | 9.2 s | 0 |
| `faults`, 41013 | b0420f7e | 628,474 | 57 | 14.6 s | 0 |
| `buckets`, 41014 | b0420f7e | 815,496 | 71 | 20.1 s | **The verifier failed** before its listing; 0 up to and including the read-back |
| `retention`, 42001 | 43be488a | 621,093 | 7 | 43.7 s; a suspension lasts 30 s | 0 |
| `faults`, 42002 | 43be488a | 426,370 | 55 | 15.0 s | 0 |
| Upgrade, 42003: SIGKILL, two buckets | 43be488a | 571,044 | | 16.7 s | 0 |
| `zombie`, 42004 | 43be488a | 108,205 | 1 | 8.0 s | 0 |
| `buckets`, 42005 | d76d4489 | 668,667 | 69 | 26.7 s | 0 |
| `buckets`, 42006 | d76d4489 | 601,053 | 63 | 11.4 s | **A node exited**; 13 for the missing read-back, and no other |
| `zombie`, 3 log buckets, 42007 | d76d4489 | 113,199 | 1 | 7.3 s | 0 |

**42006: a starting node exits if a format bucket fails for a few seconds (open).** A node restarted while bucket 1 answered 500
for 5 s, and exited with `GET buckets/V4 ... failed: HTTP 500`. It also printed an uncaught `RejectedExecutionException` of a journal writer,
probably the warm-up's. The run ended before the loss of the log bucket and the read-back. The manual says that a node needs all format buckets
to start, and systemd restarts it, but the node should wait for the bucket instead. Until it does, `verify buckets` fails whenever the two faults
coincide, as they did in three of the seven full runs with three log buckets.

An uncommitted patch made the scenario restart a node after exactly that error. A review rejected it, because it excuses an exit that had
failed the run. Its runs on d76d4489 are further evidence about the data, and do not replace 42006:

| Run with that patch | History entries | Faults | Longest call | Such exits | Violations |
|---|---|---|---|---|---|
| `buckets`, 42006 again | 727,484 | 70 | 18.2 s | 1 | 0 |
| `buckets`, 42008 | 752,676 | 69 | 21.8 s | 1 | 0 |
| `buckets`, no log bucket, 42009, 60 s, 7 segments; an extra rule forced the exit | 151,177 | 39 | 8.3 s | 2 | 0 |

**41014: two concurrent changes of the verifier conflicted (fixed in d76d4489).** The check of named seals looked for the cluster record
in the log buckets too. It now opens only the format buckets, and expects no seal in the bucket that the scenario has lost. A second engineer
reviewed that.

**`buckets` is close to the 30 s limit.** Its loss of all nodes counts as latency. In the three runs that were examined, the cold JVMs took
about 12 to 23 s to start, and the takeovers 0.7 to 2.0 s. The eight latency violations of 41008 have that cause, not the mutation. The limit is unchanged.
