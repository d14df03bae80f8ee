# The independent check of 0.3.0

The author of this check wrote none of the product's code. Its recorder and checker share no code with the `verifier` module, and are not in this repository.

## Result

The final six histories have 2.04 million events, 1.28 million acknowledged appends (4.1 GB) and 238 faults. 117 rules found no lost data and no wrong answer.
**One of the six fails the bound of 30 s for a call**, by 0.8 s, and so did two of the twelve earlier histories. An aimed scenario found one wrong answer, of `segment erase`, which ce2cdc23 fixes.
Stores of formats 1 to 5 open whole, and their own clients work.

## Promises

The earlier rules remain: durability, contiguity, fencing, linearizable lengths, exactly-once appends, names, retention, collection and the bound of a call.
One is stricter: no truncation may follow a pause of retention, where 7 s were allowed. These promises are new:

| Promise | Rule |
|---|---|
| [Witness and receipts](../../docs/witness.md) | An intact store returns no `COMMIT_LOST`. After a rollback of the store, a container that is behind refuses appends. If ZooKeeper is empty too, a stored prefix position is refused |
| [Verified replay](../../docs/java-client.md#replaying-from-an-older-position) | `verifyReplay` accepts the stored payloads, and refuses one changed bit. Only a verified and equal resend gets `UNKNOWN_OFFSET` |
| [Read checksums](../../docs/api.md#reading) | Each raw `Read` and `Subscribe` response has the documented CRC32C |
| [Compression](../../docs/storage-cost.md) | Two thirds of the payload bytes are compressible, and every read is compared |
| [Attributes and event times](../../docs/attributes.md) | Of concurrent conditional updates one wins, atomically with its append, and lookups are linearizable. Scans, range deletions, expiry and time ranges equal a sequential model |
| [Prefix subscriptions](../../docs/prefix-subscriptions.md) | Consumers crash, resume from stored positions and change their shares. Each byte arrives once and in order, or is reported. A position continues at the right offset after a restore |
| [Kafka](../../docs/kafka.md#guarantees) | A record of an idempotent Java or librdkafka producer is stored once, in order and at its offset. `ListOffsets` and `OffsetFetch` are linearizable, commits are atomic, and groups of both protocols skip nothing |
| [Backups, restores and the replica](../../docs/backup.md) | A restored or promoted cluster has, for each container, the state of one instant within its backup: bytes, lengths, start offsets, seals, limits, writers, attributes, holds, Kafka records and offsets |
| [Undo](../../docs/data-protection.md#undo) | Deletions, truncations and shortened limits are listed for their grace period, and a recovery has the recorded bytes |
| [Holds](../../docs/data-protection.md#legal-holds) | During a hold no start offset advances, no deletion succeeds and no grace period ends. `SEGMENT_HELD` needs a hold |
| [Erasure](../../docs/data-protection.md#erasure) | After it, no object of the container has the segment's name, payload or attribute value. The search must find those of a segment that was not erased |
| [Rolling upgrades](../../docs/cluster.md#upgrades), [zones](../../docs/cluster.md#zones) | The earlier rules hold while nodes of 0.2.0 are replaced under faults. All rules hold while a node and its log bucket are cut off together |
| [Probe objects](../../docs/formats/objects.md) | One remains only after a fault, and not beyond the sweep of a node that started later |

## Method

Three nodes with six containers, ZooKeeper and one server for each bucket run as processes on six cores. The machine was shared, with load averages of 15 to 160.
Java, raw gRPC and Kafka clients record every call with its start and end. Concurrent sequences inject these faults:

- Nodes: kills, pauses of up to 31 s, drains, partitions, stalled PUTs and TCP resets.
- ZooKeeper: restarts, pauses, and empty or old data.
- The store: errors, lost responses, late requests, corrupt reads, and outages of a bucket. One of three log buckets returns empty while another lags and the owner is paused.
- Tools: backups and `restore --segment` are killed, and the repository loses 3% of its responses.

Then all nodes crash under load, ZooKeeper is erased, and one of three log buckets is lost. One new node serves the read-back. One backup is restored, and the repository is promoted.
Their contents enter the history with the interval of their backup, so the same rules judge them. At last everything is deleted, and no pack, segment chunk or log chunk with data may remain.

A self-test changes one fact of a real history, and a named rule must reject it. It detects all 65 falsifications in the histories of seeds 9 and 101. Two were missed at first, because the falsifications
were wrong. A seed fixes the choices, but not the timing.

## Histories

| Seed | Commit | Log buckets | Variant | Appends | Faults | Result |
|---:|---|---:|---|---:|---:|---|
| 1 | d2f7c6d8 | 3 | | 182,395 | 39 | Failure 2 |
| 2 | 4ddd1163 | 1 | | 210,741 | 56 | Failure 3 |
| 3 | 4ddd1163 | 0 | MinIO | 213,198 | 33 | Passed |
| 4 | 4ddd1163 | 3 | Two format buckets | 174,295 | 56 | Failure 4 |
| 5 | 4ddd1163 | 3 | Emptied log buckets | 315,037 | 44 | Failure 3 |
| 6 | 4ddd1163 | 0 | Wrong clocks, bucket commands | 163,120 | 46 | Passed |
| 7 | 2f6784de | 0 | Large Kafka records, 128 MiB of append memory | 203,263 | 45 | Failure 4 |
| 8 | 2f6784de | 3 | Starts on 0.2.0 | 255,989 | 62 | Passed |
| 9 | 16064391 | 3 | Replica | 244,692 | 48 | Passed |
| 10 | f949fe38 | 3 | MinIO; waits for the sweep of probes | 141,157 | 23 | Passed |
| 11 | f949fe38 | 3 | Wrong clocks, bucket commands, 403s, wrong 404s | 242,869 | 38 | Passed in the second attempt; see below |
| 12 | f949fe38 | 3 | Two nodes, no store latency | 171,025 | 58 | Passed |
| **101** | 85e07217 | 3 | Grace period of 24 h | 168,872 | 51 | **Failure 5** |
| **102** | 85e07217 | 1 | | 250,357 | 53 | Passed |
| **103** | 85e07217 | 3 | MinIO | 193,887 | 25 | Passed |
| **104** | 711b8882 | 0 | Replica, two format buckets, large Kafka records | 127,793 | 48 | Passed |
| **105** | 711b8882 | 3 | Erasures, emptied log buckets, lost zones | 330,373 | 15 | Passed |
| **106** | 711b8882 | 1 | Starts on 0.2.0 | 208,530 | 46 | Passed |

The product code of 711b8882 is that of 85e07217 with the fix of the erasure. The later 800b3eaa only adds a clock parameter for tests, and was not run. The results apply the [tolerances](#tolerances), all of which predate seed 101.
In the first attempt of seed 11, two sequences changed the buckets at once, and the harness destroyed the only active log bucket. The node did not join, and the run was stopped.

The final six also have 189,888 Kafka records, 4,050 offset commits, 350 runs of prefix consumers, 17,284 attribute updates, 1,955 verified or refused replays, 29 holds,
99 recoveries, 12 searched erasures, 10 restored or promoted clusters, and 5 restores of a segment.

## Failures

1. **`segment erase` exited with 0 while an object had the bytes** (2f6784de; fixed in ce2cdc23, and repeated on 711b8882). A late third PUT had left an orphan in a log bucket, which was down during the erasure.
   The audit omitted that bucket and saved its token, so the client's retry skipped the audit. The first three attempts to provoke it passed: an audit of under 5 s saves no token.
2. **Java Kafka producers stalled for 120 s** on single partitions after a node's pause, and 18 records expired. That is the symptom which e888e899 had just fixed, and it did not recur.
3. **One lost DELETE response ended `backup prune`.** It now repeats the request. No later prune failed.
4. **Calls took up to 37 s and 54 s** after a crash of all nodes that was followed by a crash of two, and by pauses. In seed 7, two clusters shared the six cores, a node's start took 12 s, and a new Kafka producer
   got no metadata for 60 s. This is a [known issue](../bugs/bug-repeated-crashes-exceed-call-bound.md).
5. **74 calls to one container took up to 34.8 s**, or 30.8 s without ZooKeeper's downtime. They all succeeded. **This is open**, and was not run again. A log bucket was emptied, another was slow, the owner was paused,
   and ZooKeeper lost its data. The container served again after 15.5 s, while 40% of the PUT responses were lost, and was closed 7.5 s later. Its next takeover took 11.8 s, while 40% of the journal PUTs were held.
   The logs do not state why it was closed; the rule for a container that cannot commit for 6 s fits the times.

A scenario that deletes and creates Kafka topics under faults ran once, on f949fe38, and failed in two ways. [docs/kafka.md](../../docs/kafka.md) now states both:

- A `DeleteTopics` that had timed out on a paused node later deleted the next topic of that name, with its acknowledged records. The request has only the name.
- A node's metadata had the partition count of the previous topic, so librdkafka refused some records.

It found no record or offset of an old topic in a new one. During a rolling upgrade, `cluster status` showed the first new node as unreachable and all weights as 0% directly after its start; that was not traced.

## Tolerances

These were added after a rule had rejected a history, and the cause had been traced:

| Seed | Accepted | Reason |
|---:|---|---|
| 1, 8 | `SEQUENCE_EXPIRED` for the appends that follow an expired resend of a Java writer | A writer fails all later appends with its first error |
| 1 | An unknown outcome for a conditional append whose retry is refused | Documented. The client fences the attempt, and later offsets show that it did not apply |
| 2 | With a grace period of 30 s, the attribute model recovers only the retained bytes of a deleted segment | The period of an earlier truncation ended during a recovery, as documented |
| 2 | Exit code 1 of `backup create` during an outage of the store | Now documented |
| 4 | A librdkafka record without an offset, if it is stored once and in order | The client gave none for three records that it reported together. It can infer a batch's success from a later one; that was not confirmed by a trace |
| 5 | A live `fsck` reports missing log objects of one bucket while that bucket is emptied | They are missing |
| 12 | An object with erased bytes that is created after the erasure has ended, if PUTs were delayed | Documented. An owner resumed from a pause of 31 s, and its log PUTs arrived 15 s after the erasure |

Two other rejections were errors of the checker: it took an empty list of pins for a pin (seed 1), and its model forgot the truncated event times after a recovery (seed 4).

Accepted from the start:

- The bound of a call excludes outages of ZooKeeper and of a bucket without redundancy, and the final crash. Kafka's commits and queries may time out, and a produce request may take 120 s.
- `export` and a live `fsck` may fail during a store fault, and any call during injected 403s.
- A retried `CreateSegment` describes the segment at its creation, and `FindOffset` is compared with the time at which an append was sent.
- The rule that a fenced owner answers nothing needs the emulator's event log with a correct clock, so it is skipped on MinIO and after a shift of a format bucket's clock.
- The attribute model skips a backup that overlaps the recovery of its segment.

## Earlier formats

Each release wrote 400 segments with truncations, seals, deletions, compaction, open writers and one crashed owner. Its nodes then ended under load, and new nodes started as the changelog says.
The release's own client kept running, and finished its pending appends and subscriptions. That client and the new one then compared every byte, offset and writer sequence, and appended more.
Each store also passed `fsck` before and after, a backup and restore with equal exports, and an erasure that left no name and no chunk. With a wrong expected payload, the comparison fails.

| Release | Format | First run, on 4ddd1163 | Second run, on 85e07217 |
|---|---:|---|---|
| 29861ca | 1 | Crash; no backup or erasure | Crash, empty ZooKeeper |
| e1a485d | 2 | Crash, empty ZooKeeper | Crash |
| dd8c34d9 | 3 | Crash, three log buckets | Crash, empty ZooKeeper, one log bucket |
| d1486607 | 4 | Crash, empty ZooKeeper, one log bucket | SIGTERM, three log buckets |
| 9b870776 | 5 | Crash, three log buckets | Crash, empty ZooKeeper, three log buckets |

All ten passed, with the seeds 1 to 5 and 111 to 115. `testing/harness/rolling-upgrade` from 9b870776 passed on 16064391 and 711b8882, with `LOAD_SECONDS` of 200 and 150.
With the default, at a load average of 160, its load had ended before the upgrade.

The two rollbacks of the store, and the steps for [a snapshot that has served by mistake](../../docs/store-identity.md#a-snapshot-has-served-by-mistake), passed on 4ddd1163 and 711b8882.

## Not covered

- Amazon S3, several machines, a power loss, TLS and access control, and a ZooKeeper ensemble of three. On MinIO, the only store faults were pauses, kills, partitions and resets.
- `repair`, `accept-restore`, the loss of a chunk bucket or of the only log bucket, and prefix defaults.
- Corruption between a node and a client, Kafka topics with retention, the replica's lag, and the end of a grace period of real length.
- Any run of over 150 s of faults, so hourly compaction, merges of many packs and the later audits.
- Erasure under faults is thin: one restarts at each move, so the final histories completed only 12.
