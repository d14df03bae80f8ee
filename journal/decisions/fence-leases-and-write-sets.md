# Fence leases and write sets

Leases remain. Write sets were [removed](#write-sets-are-removed).

## Problem

Each commit read two fences after its PUT. That added a round trip (the p50 of `fleet-slice` rose from 132 to 171 ms) and 3,700 GETs a GB. With one of three log
buckets down, each commit also waited for a journal record on S3 Standard, so `zonal-log` had a p50 of 85 ms and a steady p99 of 258.
[docs/takeover.md](../../docs/takeover.md#fence-leases) has the rules. `model/commit.pml` was written before the code.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| What backs a lease if a clock stops | The witness. A lease is valid in one *session*, which ends at any failure, conflict or reconnection, and by two clocks | The `Date` of the PUT's response. It needs a store that dates a PUT at its completion, and covers only pauses above 2 s, which also end the session |
| May a confirmed revocation replace the contender's wait | No. It costs about 0.5 s in each crash | Lost seals and a cloned or restored ZooKeeper would then suffice for a loss |
| Where the duration is | In the epoch record, so epochs of older formats cause no wait | A constant. A fast log needs a short one to keep its crash stall, and S3 Standard a long one to save GETs |
| May a lease answer reads, which would save 700 GETs a GB in the benchmark | No. Reads have no seal behind them, so a stopped clock and a missed revocation would give a stale answer on an intact store | |
| A member of a set of two is down at the takeover | Continue if the witness has the log's end, and otherwise wait | Always wait, as designed; see below |
| When a bucket is excluded | Two copies that are 250 ms late | 50 ms. By the emulator's profile, a fifth of the third copies on S3 Standard are that late |

## Fault matrix

`model/fault-matrix` checks all 512 sets of nine faults for one and three log buckets, with serial probes and with the new rules. Both variants have the witness.

| Fault | Meaning |
|---|---|
| Clock | Neither clock of the owner advances |
| Bucket | One log bucket loses any objects; an only log bucket loses its fence |
| Seals, Content | Seals are lost or replaced; a seal replaces a stored slot |
| Journal fence, Last record | That object is lost |
| Outage | The owner's requests to the witness fail, or the witness is emptied |
| Rewind | The witness loses the last slot, but at most one journal record |
| No revocation | The contender does not reach the owner's witness, and the owner notices nothing: a repair, a failed write, a cloned ensemble |

With serial probes, 84 sets lose a slot on one bucket and 238 on three. No set became safe. The supersets of these became unsafe, 72 and 73 sets:

| Log buckets | Faults | Cause |
|---|---|---|
| 1, 3 | Clock, Seals, No revocation | Lease |
| 1, 3 | Clock, Content, No revocation | Lease |
| 3 | Clock, Bucket, Seals, Outage | Lease |
| 3 | Clock, Seals, Journal fence, Outage or Rewind | Lease |
| 3 | Content, Last record, No revocation | Write set: the contender takes the set for full, and reads another majority than it has fenced |
| 3 | Bucket, Rewind | Write set. It also needs the third bucket to be late, and the other member to be down at the takeover, which the model does not count as faults |

Each needs a fault of the store's objects and one of ZooKeeper. These changes are outside the model:

| Faults | Before | Now |
|---|---|---|
| An import, which creates no seal, beside a running owner whose clocks stop for over 0.55 s without a broken connection | Safe | That owner commits once more; the next takeover reports it |
| Crash in a set of two; a member is down, and ZooKeeper is emptied or refuses the revocation | Opens | Waits for the member, or for `bucket replace` |
| A set of two; a member silently loses the last slots, and a read-only tool runs before the takeover | Reads them | Omits them, as with one log copy |

## Wrong guesses

- **A contender needs to wait only in the first two buckets.** Spin found in 22,000 states that it can read and seal in the third, whose lease is still valid. Each bucket now has its own wait.
- **Waiting for both members is a rare cost.** The simulation moves an outage from one bucket to another at once, and 18 of 300 seeds stalled. One zone that fails gradually does the same: its node
  excludes another zone's bucket, and then dies with its own. The witness now decides that case, so a set of two commits only within the session that proposed it.
- **The first revocation suffices for that.** The matrix showed Bucket, Journal fence and Outage: ZooKeeper is emptied after it, and the owner proposes the set again. The contender now revokes again after the journal's seal.
- **The matrix was complete.** Its ninth fault first had no effect, because the set of faults was a byte.
- **A read-only recovery should fail if one member has the last slot.** `fsck` then reported the state after an ordinary crash as corrupt.
- **An unhealthy bucket is late.** It counts as slow for 15 s after an outage, and the set changed every second meanwhile.
- **The wait is free for other takeovers.** It held their admission, and seed 31 exceeded 3 s with three containers on a small budget.
- **`OutageRecoveryTest` showed a regression.** Of 60 seeds, 11 exceeded its bound both before and after. In two traces, the write rate of one node stayed near 50 a second while another had 150 to 200.
  A turn of their own for the PUTs of takeovers did not remove that tail (2 of 24 seeds), and was dropped.

## A lost member and an empty ZooKeeper

A model tester delayed one log bucket for 1.5 s, and then destroyed all nodes, ZooKeeper's data and a second bucket. None of six containers opened until it ran `bucket replace`, and nothing named the cause.
No data was lost, but before write sets this case opened by itself. The first response only logged the bucket and the command.

**No design is fast, available and safe here.** Let bucket 3 lag, and let an owner acknowledge slot `n` after writes to buckets 1 and 2 and ZooKeeper alone. In history A it crashes before it writes `n`.
In B it acknowledges `n` and crashes, and bucket 2 silently loses `n`. In both, bucket 1 is down and ZooKeeper is emptied. A contender sees the same bytes in A and B, so it waits in both or opens in both.
Only a further write tells them apart, and the only other place is a chunk bucket.

| Option | A lost zone with an empty ZooKeeper | History B | Commits while a log bucket is down |
|---|---|---|---|
| Wait for the member | Closed until `bucket replace` | Safe | One PUT to S3 Express |
| A journal record for each commit, as before write sets | Opens | Reported | Two more round trips to S3 Standard. `zonal-log` had a p50 of 71 to 85 ms and a p99 of about 250 |
| A third copy in a chunk bucket, by a renewal of the epoch; not built | Opens | Safe | A PUT of 128 to 512 KiB to S3 Standard has a median of 45 to 65 ms. We estimate a p50 of 48 and a p99 of 160 for `zonal-log`, and $18 more a TB |
| A marker without payload beside the PUTs; not built | Closed if the crash leaves a marker without its slot | Reported | Its p99 alone is 66 ms |
| **Open with any majority** | Opens | Offsets are reused | One PUT to S3 Express |

The last was chosen first, in cb50ad56, and [then reverted](#write-sets-are-removed). History B needs a fault in each of the three log buckets, a crash and the loss of ZooKeeper's data. With one log bucket, which is the default, the silent loss and ZooKeeper's alone have that result.
These limit it:

- A bucket that was emptied lacks its identity, and counts as down. With two buckets down, no takeover proceeds.
  At first only the periodic probe noticed that, up to 8 s later. A model tester emptied the surviving member just before the takeover of a restarted node, and lost three
  acknowledged appends. A running node had waited, because heartbeats gave it the position. The contender now expires the members' verification between its scan and its seal.
- The journal records the committed offset every 24 slots, so a longer loss is reported.
- Without the witness's end, a member that is only slow is awaited until it counts as unreachable, after 2.2 s.
- Receipts refuse the clients that saw the lost commits.
- When the member returns, its later slots prove the loss. The collector kept those, but deleted the copy at the sealed offset itself, which a new test showed. It now keeps that too.
  A single last slot proves nothing, since every crash can leave one copy of an unacknowledged slot.

The matrix now has a tenth fault, Member down, and 1,024 sets. With three log buckets, 476 lose a slot with serial probes, and 169 more with leases and write sets, of which 23 are new: the supersets of
Member down with Bucket and Outage, with Bucket and No revocation, and with Content and No revocation. In the last, the omitted member answers a read although it has no fence.

**Wrong guess: history B is too rare for the simulation.** Seed 334 of 1,500 produced it: a bucket that lost objects continuously, a witness that was rolled back, a third bucket that was down, and then a member
that one node could not reach for 2 s. In the quarter of the runs whose witness loses data, the lossy bucket was then made to keep a copy that is neither complete nor recorded in the journal. That hid a real loss, and is undone.

A member that hung at its seal, and not at its fence, cost about 2 s. One rule now covers both requests.

## Write sets are removed

Opening with any majority was a wrong decision. It was taken to keep the latency targets in reach, on the argument that one log bucket has a similar fault set. But it lost acknowledged bytes where the previous
code had not: in seed 334, and on real processes with an emptied member. The simulation passed only with a weaker fault injector. Waiting for the member is safe, but keeps a lost zone closed.

So the owner again waits for a journal record behind two of three copies, and `WriteSet` is deleted; 6bdd76f4 is one of the last commits that has it. A lost zone with an empty ZooKeeper opens, history B is reported,
and the fault sets of write sets are gone. A contender still reads the sets of earlier epochs, and waits for their members as at first. The injector is as it was.

The cost is the second row of the table above: while a log bucket is down, each commit takes two more round trips to S3 Standard. The latency targets of `zonal-log` are out of reach;
[a later account](../experiments/latency-account.md) has the bound. The timelines below were taken with write sets. A third copy in a chunk bucket is the most promising safe improvement.

## Why the sets of leases remain

Take any owner that sends all its requests for a slot to the store at once, and acknowledges on their responses. In one history they all execute at once. In another the reads do, while the PUT is delayed
until a contender has fenced, sealed and claimed, and the store has lost or overwritten that seal. The responses are equal. Only the elapsed time or a party outside the store tells the two apart, and each of
the sets above disables both: it has Clock, and a fault of the witness. So they are inherent in a commit of one round trip.

## The tail of `zonal-log`

One simulated node had eight containers, small appends every 7 ms, the emulator's latency profiles, and a witness with a write interval of 5 ms. It has no CPU or transfer time. This is one seed.

| Phase | p50, ms | p99, ms |
|---|---:|---:|
| Three log buckets | 27 | 52 |
| The first 2 s without one | 28 | 198 |
| The rest of the outage | 26 | 49 |

Nearly every append of the first 0.33 s of the outage took over 70 ms, and at most 228: it waited for the third copy and for a journal record, until the write set had shrunk. That is 0.55% of a run of 60 s.
Takeovers took about 860 ms, of which about 450 were an idle wait. The epoch evidently had the lease of 500 ms, not 120. We infer that its claimant had not yet measured a GET in the log's buckets;
whether real nodes do the same is not checked.

## Timelines of real runs

Temporary instrumentation recorded each second's latencies, and the phases of each commit. Both workloads ran at once, on 16 cores each of an idle machine, once.

| Phase of a commit in `zonal-log` | p50, ms | p99, ms |
|---|---:|---:|
| Since the previous log chunk | 20 | 25 |
| PUTs | 13 | 43 |
| Waiting for a probe | 0 | 8 |
| Witness | 2 | 19 |

A quiet second had a p50 of 35 ms and a p99 of 65, so a steady p99 of 70 leaves about 0.5% of the appends for all events. The run had 35.6 and 109, and `zone-outage` had a steady p99 of 169.

| Cause | Evidence | Change |
|---|---|---|
| The start of the outage | 0.34% of the run's appends exceeded 70 ms in that second | On a fast log, a last copy is late after 50 ms, and the first record can already exclude its bucket. The first of these was in that run; in the simulation it cut the slow period from 0.33 to 0.17 s |
| The bucket's return | 1.1%, with a p50 of 70 ms in that second. A local profile showed each waiting request verifying the bucket's identity and owner by itself, and 148 deoptimizations | Requests share one verification |
| A commit interval of 160 ms | The p99 between log chunks was 149 ms in the 10 s after the zone's return, and most slow seconds had a p99 near 200. The median of only seven GETs decided whether the log is fast, so any busy moment slowed the ticks eightfold | A log bucket also has a median over about a thousand GETs |
| The long lease | 44% of the commits had it, because the first GETs of a process are slow. The crash stall was 1,244 ms | Log buckets always have the short lease |

**The other changes have not been measured on real processes**, alone or together.

The lowest short median of the last 30 s was tried first for the third cause. By arithmetic, it takes S3 Standard for fast in a fifth of the time or more, and was not run.

**A wrong change.** The first version of the 50 ms rule cancelled a slot's timers when it counted as late. If the second copy arrived 200 to 250 ms after the first, the slot then never asked for its journal record.
`LogLossTest` found that hang after it had been committed.
