# A witness outside the store

## Problem

Five open bugs had one cause: only the bucket knew what had been acknowledged. Each had a proof that no read of the store could fix it, and each proof
assumed that nothing but the store is written before an acknowledgement. The controller did copy positions into the assignment, but from heartbeats, and only
for 256 containers every 5 s: with 1,024 containers a position was up to 20 s old, and with 16,384 over 5 minutes.

| Bug | Needs |
|---|---|
| [Lost last log chunk](../bugs/bug-lost-last-log-chunk.md), also when a takeover overtakes `repair --object` | The exact end of the log |
| [Lost run of slots](../bugs/bug-lost-run-of-slots.md) | The exact ends of the log and the journal |
| [Snapshot at the original's URI](../bugs/bug-snapshot-at-original-endpoint.md) | The same, for every container |
| [Two owners after two losses](../bugs/bug-two-owners-after-two-losses.md) | One claim for each epoch |
| [Lost seals and fences](../bugs/bug-lost-seals-and-fences.md) | A revocation that a commit must pass |

## Decisions

**It only adds checks.** A first design replaced the fence GETs by the ZooKeeper write. It lost data in three new ways, each with one fault of the store and one of
ZooKeeper. `model/witness.pml` was written before the code, and `UNSAFE_REVOCATION_REPLACES_FENCE` keeps that design's failure.

**The write follows the store's confirmation.** Beside the fence GET it would cost nothing. But a fenced owner whose seal is lost then records a slot above the end that an offline
repair has chosen, and the container reports a loss that never happened (`UNSAFE_WITNESS_BEFORE_FENCE`).

**Three log copies wait too.** The design let their positions follow the acknowledgement. Then the loss of a seal and a fence in two buckets, and a rollback of all
buckets, would have stayed open for exactly the layout that is sold as the safest: `SealOverwriteTest` fails for three buckets without the wait. One rule is also less code. The price is in the
table below. Fence leases could later skip the wait while a recent write proves the claim, at the cost of a clock assumption.

**One znode for each container, not two.** The design separated the claim from the offsets, so that commits cannot starve a revocation. A contender revokes only after
its fences, which already stop the owner's commits. Starvation thus needs lost fences and a contender slower than every commit interval, and it delays a takeover without
breaking it. One znode halves the operations that ZooKeeper logs. Registration, the owner's write and the rewrite after a data loss became one rule, `WitnessRecord.accepts`.

**Journal records wait as well.** The log offset alone prevents every reuse of an offset. But a fenced owner whose journal seals and fence are lost could still mark and delete its
successor's chunks. The same call covers that.

**Reads check it too.** I first listed the stale read after the loss of the next epoch's record among the limits, although its proof did not hold: a probe can ask the witness beside its GETs, at no cost in
latency on S3. It sends a version check in the node's next batch, not a write, since the probes of a fenced owner would otherwise starve its revocation. A ZooKeeper read would need a `sync` for each container.

**A takeover waits for ZooKeeper; a commit does not.** A takeover that skipped the witness after a timeout would skip it in a mass failover, when ZooKeeper is slowest and a
lost tail most likely. Its assignment came from ZooKeeper a moment earlier, so the wait is rare. A process that owned the previous epoch knows the position itself, and reopens without it.
That replaced `ContainerSupervisor.lastOwnPosition`.

**What a fresh failure is.** After a pause, the first requests always fail: the session has expired, and ZooKeeper's client sleeps for up to 2 s before it learns that.

| Option | Result |
|---|---|
| Fall back at any failure | The pause of the lost-seals bug is its own second fault (`MUTANT_FALL_BACK_AFTER_PAUSE`) |
| Always wait 4 s first | Every crash of a ZooKeeper server stalls all appends for 4 s |
| Wait 4 s only after a gap of 1 s between the node's ticks, by either clock | Chosen. A crash of ZooKeeper stalls nothing, and a hang one commit for 0.5 s |

Timeouts count ticks, so a shorter pause does not expire them either. A failed or late batch is repeated until one is timely. Otherwise a failure would permit the fallback of a commit
minutes later.

**The rate.** A fixed batch interval of 20 ms keeps 60 nodes at 3,000 writes a second, but adds 10 ms on average to a cluster of four. The interval is therefore the node count divided by 3,000.
ZooKeeper's own purge runs at most hourly in version 3.9, so the embedded server calls it every 10 s.

**Not built: a listing instead of the witness.** A takeover without a witness record could list its epoch's log, and so find the survivors of a lost run. It would help only after ZooKeeper's data is
lost too, and not against a lost tail.

## Receipts

A client that saw a lost commit is the last party that knows of it. Receipts cost no request and no latency in a stable epoch.

| Question | Choice | Rejected |
|---|---|---|
| What a receipt above the end does | It fails that client's requests | Marking the container `DAMAGED`, as designed. Later epochs have then already reused the offsets, and no repair undoes that. It also needs a MAC, or any reader could stop a container, and after a rollback the key of that MAC is gone with the epoch record |
| How unary calls and reads carry them | One header, handled by an interceptor | A field in each of 14 request and response types |
| Appends | They return receipts, and the client checks old ones in the background | A check before each stream's first append. It must hold later batches outside the append budget, or add a round trip to every handoff. So a writer whose own appends are intact can append for one more round trip after a loss; its offsets are correct for the new history |
| An epoch record that cannot be read | A retryable error. The takeover passes on the previous epoch's claim and end, so only older receipts need a read | Serving after 2 s, which was the first version; see below |
| A corrupted receipt | It has a CRC32C, and is ignored | None; it would refuse its client for good |

## Cost

All figures are from a machine with a load average of 50 to 60 on 32 cores, whose disk syncs in 0.44 ms.

**The witness alone.** One JVM ran a `NodeWitness` and a ZooKeeper session for each node, against one `epochstore zookeeper`; both shared four cores. Each container recorded a position
every 80 to 180 ms. No commit fell back. The rows are consecutive periods of 30 s.

| Nodes, containers | Commits a second | Writes a second | p50, ms | p99, ms | Directory, MB |
|---|---:|---:|---:|---:|---:|
| 4, 32; first period | 244 | 237 | 2.1 | 17 | 2 |
| 4, 32; second | 245 | 242 | 1.4 | 9 | 3 |
| 60, 1,024; first period, which creates the znodes | 7,856 | 2,860 | 12.4 | 231 | 38 |
| 60, 1,024; periods 2 to 6 | 7,900 | 2,904 to 2,936 | 11.4 to 12.5 | 22 to 30 | 73 to 123 |
| 60, 1,024; periods 7 to 10 | 7,750 to 7,870 | 2,161 to 2,794 | 15 to 37 | 65 to 102 | 121 to 124 |

The last four periods were slower although nothing grew; other processes probably took the cores, but I did not verify that. The log takes 150 bytes for each commit, or 4.3 GB an hour
without a purge. The server used 0.55 cores on average.

**End to end: not measured.** I alternated small runs of `fleet-slice` and `zonal-log` with and without the witness, while builds used the same four cores. The harness marked three of the first four invalid, so I stopped.
Their p50 was 201 ms without and 226 with the witness, and 90 and 169 on `zonal-log`. Those differences are far above the wait in the table and may be noise, but no valid run excludes them.
`epochstore_witness_wait_seconds` shows the share in any later run. The figures above predate the check by reads.

**A start of all nodes.** With added buckets it waits about 6 s for its new ensemble id. One run of `verify buckets` without AOT caches, in which the JVMs needed 20 s to start, had calls of 37 s against its bound of 30 s, and no other violation.

**An outage.** One node and one sequential writer on the emulator, with ZooKeeper stopped by SIGSTOP for 12 s, and later killed:

| ZooKeeper | Appends | p50, ms | Slowest, ms |
|---|---:|---:|---:|
| Healthy | 28 | 29 | 48 |
| Hung | 67 | 24 | 480, the first |
| Resumed | 46 | 25 | 56 |
| Killed | 60 | 16 | 108, the first |

## Wrong guesses

- The first model had integer versions and a rollback to any snapshot. It had not finished after 10 million states. A bit for each claimant that has read the current version, and a second claimant
  only in runs with a working witness, gave 325,806, before reads were added.
- I expected the container simulation to pass at once, since the witness only adds checks. Seed 47 failed: a `DAMAGED` container whose next takeover waited for the witness kept reporting
  damage that had ended. It now leaves that state as it does while it waits for memory.
- The first version repeated a revocation until it was confirmed, and rewrote every record after each reconnection. On an ensemble whose writes break the connection, those writes kept it down, and
  `FailoverScenarioTest.lastNodeTakesOverAlthoughEachZooKeeperWriteBreaksItsConnection` exceeded its 30 s. A takeover now needs only a read after its fences, and a record that nobody awaits is written only if it differs.
- The first cluster scenarios crashed only the owner. The mutant `witness-ignores-reconnection` survived them, since the controller remembered the position from a heartbeat. They now crash all nodes.
- An independent model tester broke three of my assumptions on real processes:
  - I served a request whose receipt could not be checked within 2 s, to stay available while a bucket is down. A subscriber then got other bytes at its offset, and never an error.
  - I took the restore count for monotonic, but it is lost with ZooKeeper's data. A node that remembered a higher count fenced each of its own claims for good, and overwrote the live owner's record. A higher count now
    needs a higher epoch too, and a node follows the assignment's count in both directions.
  - Only owners restored their records. A `DAMAGED` container has none, so it opened and reused offsets when ZooKeeper restarted empty. A contender now keeps what it has read, and writes it back.
- A witness in every seed would hide the mutants of seals and fences, so half of the seeds have none.

## Fault matrix

*Seals* means that every log seal of the end slot is lost or overwritten. *W* means that the witness fails too: it is unreachable from the node concerned, or has lost the write.
Rows with a flag are checked by `model/witness.pml`; the others by the named test. Only the last two rows got worse, and both only in availability.

| Faults | Before | Now | Check |
|---|---|---|---|
| Any fault of ZooKeeper, store intact | Safe | Safe | Model; container simulation |
| Seals, with or without W | Safe | Safe | `bucket_loss.pml`, which has no witness |
| One of three log buckets emptied, with or without W | Safe | Safe | The same |
| Seals and both fences; paused owner | **Loss** | Safe; loss with W | `MUTANT_SKIP_REVOCATION` |
| Seal and fence in two of three buckets; paused owner | **Loss** | Safe; loss with W | `SealOverwriteTest` |
| Journal seals and fence; paused owner collects | **Loss** | Safe; loss with W | Mutant `journal-without-witness` |
| Crash; last log chunks lost | **Silent** | Reported; silent with W | `MUTANT_ACK_BEFORE_WITNESS` |
| The same, acknowledged while the takeover runs | **Silent** | Reported; silent with W | `MUTANT_IGNORE_REVOKED_POSITION` |
| Crash; a run of slots lost with its progress records | **Silent** | Reported; silent with W | `LostTailTest`, `WitnessedTakeoverTest` |
| Crash; rollback of all buckets by under 5 s, or under 20 s at 1,024 containers | **Silent** | Reported; silent with W | `WitnessedTakeoverTest` |
| Crash; one of three buckets emptied, and the journal record behind two copies lost | **Silent** | The takeover waits for the last copy; silent with W | `WitnessedTakeoverTest` |
| Epoch record and journal slot 1; paused contender | **Two owners** | One owner; two with W | `MUTANT_WITNESS_ACCEPTS_SECOND_CLAIM` |
| Record and journal slot 1 of the next epoch; a paused owner is read | **Stale answer** | Safe; stale with W | `MUTANT_READ_WITHOUT_WITNESS` |
| Crash; a stored and recorded but unacknowledged slot lost | Serves | **Reported**, needlessly | Unavoidable, see below |
| ZooKeeper fails between an assignment and its takeover | Opens | **Waits** for ZooKeeper | `NodeWitnessTest` |

## What remains

Each proof gives two histories that no surviving party can tell apart.

1. **Destroyed copies.** Bytes that no object and no process holds cannot be returned.
2. **A lost tail, with W.** In history A the owner crashes before slot `n`. In B it acknowledges `n` while ZooKeeper is unreachable, or ZooKeeper later forgets `n`; it crashes, and the store loses `n`.
   Store, ZooKeeper and nodes are identical. The successor must serve in A, so it serves in B. Refusing to commit without ZooKeeper would remove the first variant, and make each outage of ZooKeeper an outage of all appends.
3. **Lost seals and fences, or a lost claim, with W.** Every response that the paused node gets equals that of a history without a takeover and with the same fault of ZooKeeper, in which it must acknowledge.
4. **A needless report.** A slot that was recorded, and whose reply was never sent, equals one whose reply was sent. Both must be reported.
5. **A clone at the original's URIs.** While the original is stopped or silent, every response to the clone equals one to the restarted original, which must serve.
6. **A snapshot at the original's URIs, with the original's ZooKeeper.** In history A all nodes lose power, and the store loses one container's tail. In B the members are paused, and a starting node reaches a snapshot that lacks
   that tail. The node must serve the other containers in A, so it serves them in B.

Receipts narrow 2 and 3 to clients that have exited. A client that returns without any state is a new client.
