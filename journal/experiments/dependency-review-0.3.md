# Assumptions of 0.3.0 about Kafka, ZooKeeper, S3 and zstd

A model that wrote none of the code compared what is new since 0.2.0 with the source of its dependencies. The [first review](dependency-review.md) covers the older code.
Nothing here ran against Amazon S3. "Wrong" means fixed, with a test that failed before the fix. "Holds" rests on reading, unless the row names a test or a run.

## Kafka

Sources: `kafka-clients` and `kafka-group-coordinator` 4.4.0, and librdkafka 2.17.0 and 2.0.2.

| Assumption | Source | Verdict |
|---|---|---|
| An idempotent producer has at most five unanswered batches in a partition | `RecordAccumulator.shouldStopDrainBatchesForPartition`, `TransactionManager.canRetry` | **Wrong**; see [below](#a-retry-behind-later-batches). `KafkaFailoverTest.retryIsRecognizedAfterLaterBatchesAtTheNextLeader` |
| The Java client resends only its oldest batch, also across two leaders | The same | Holds, so a batch that returns after `NOT_ENOUGH_REPLICAS` has no earlier one |
| librdkafka continues its sequence when a topic disappears from the metadata and returns | `rd_kafka_topic_partition_cnt_update` | Holds: it saves and restores the sequence |
| `LEADER_NOT_AVAILABLE` for a whole topic fails no queued record | `rd_kafka_topic_metadata_update`; in 2.0.2, `rdkafka_metadata.c` | Holds in both versions |
| A leader epoch of -1 makes no metadata look stale | `rd_kafka_topic_metadata_update` | Holds |
| A client leaves a paused leader after its request timeout | `NetworkClient.maybeUpdate`, `leastLoadedNode` | **Wrong** for a Java producer without another connection. The paused node's kernel accepts its next connection before the metadata's backoff ends, and it opens no other while one is connecting; its records expired after 45 s. No node can prevent that, so the docs now suggest `reconnect.backoff.ms=1000`. `KafkaFailoverTest.producerOfOnePartitionLeavesAPausedLeaderWithTheSuggestedSettings` passes with it |
| Every request of a group may get `COORDINATOR_LOAD_IN_PROGRESS` | `AbstractCoordinator.SyncGroupResponseHandler` | **Wrong** for `SyncGroup`: `poll` throws. It happened during a group's deletion, and could at a new coordinator that cannot read the topics. `KafkaNodeTest.syncGroupIsRetriableDuringTheDeletionOfItsGroup` covers the first |
| Commits and offset fetches retry the errors of a moved or busy coordinator | `ConsumerCoordinator` | Holds |
| A fetch survives each error that `ErrorMapper` gives it | `FetchCollector.handleInitializeErrors` | Holds. `CORRUPT_MESSAGE`, `OFFSET_OUT_OF_RANGE` and a denial reach the application, as intended |
| `KAFKA_STORAGE_ERROR` is a suitable answer to a full budget | The same, and the benchmark | **Wrong** for a fetch; see [below](#errors-of-a-saturated-node) |
| The handlers repeat the checks that Kafka makes outside its state machine | `GroupCoordinatorService` | Holds for joins, syncs, leaves and both heartbeats. Only an empty rack id is accepted in addition |
| A receive allocator can be replaced once the protocol is known | Netty 4.2.21, `AbstractUnsafe.recvBufAllocHandle` | **Wrong**: the first read caches its handle. Kafka's reads were 1 MiB instead of 256 KiB, and those of the frame transport 1 MiB instead of 4. The latter keeps the size with which it was measured |

### A retry behind later batches

The Java client limits its requests for each connection. If it learns of a new leader while a stored batch waits for the paused old one, it sends later batches, and resends the first only after its request timeout.
Five later batches had displaced it from the producer's state, so it got `OUT_OF_ORDER_SEQUENCE_NUMBER`. The client retries that until `delivery.timeout.ms`, blocks the partition meanwhile, and then reports a stored record as failed.
The existing failover test missed it, since its request timeout of 3 s precedes the refresh of the metadata. A first test that paused a node at a random time passed too; the final one holds the PUT until the node is paused.

| Option | Verdict |
|---|---|
| Answer any earlier sequence with `DUPLICATE_SEQUENCE_NUMBER` | Rejected. Clients take it for a success, and nothing would prove that this batch was stored. It has no offset either |
| Search the partition for the original | Rejected. Only timestamps could narrow the search, and a producer chooses them, so it could read the whole partition |
| Keep the former leader's batches in memory | Rejected. Containers often move again just when a paused node resumes |
| Keep them in the producer's attribute | Chosen. The encoding already was a list of any length. It has up to 15 inherited batches for 5 minutes, so it is usually 128 bytes again |

### Errors of a saturated node

The benchmark had counted 1,835 `KAFKA_STORAGE_ERROR`. In four smaller runs that read the counters between the stages, all such errors came from consumers. `KafkaMemoryTest` then found the other causes, on a node with a quarter of the memory.

| Cause | Fix |
|---|---|
| Read-ahead and eight responses of 16 MiB fill the budget `deliveries`. A refused fetch got the error for each partition, and its consumer requested metadata and fetched again | The fetch waits for memory until its own deadline, and is otherwise empty |
| Batches checked the append budget, but were charged later on another thread, so many passed together | Each reserves its bytes until the container has charged them |
| A request could run before its bytes were attributed to its tenant, which then counted as light and skipped the wait | It starts after the attribution. The test had failed once in three runs on two cores, and then met this limit in eight of eight |
| A paused connection retained a socket read of 1 MiB. That is too large for the reserve of `requests`, so charging it closed this connection or others | A read ends at most 32 KiB after the current frame |
| A connection that waited for its next frame counted as waiting with its complete frames too. The budget took that for a deadlock, and evicted all paused connections | A frame behind others takes only spare memory. The smaller reads alone did not pass the test |

`testing/kafka/benchmark produce consume` with 3 million records ran alternately before and after. The node had 2 of the 4 cores that it shared with all clients and the emulator, on a busy machine, so the rates show only that nothing changed much.
The builds also differ in other commits of the same half hour.

| | Before | After |
|---|---|---|
| `KAFKA_STORAGE_ERROR` | 208, 240, 128 | 0, 0, 0 |
| `REQUEST_TIMED_OUT`, as which the batches of a closed connection count | 188, 0, 0 | 0, 0, 0 |
| Produced, MB/s | 136, 161, 156 | 175, 149, 130 |
| Consumed, MB/s | 276, 290, 257 | 307, 239, 251 |

A profile of that node showed no dominant cost. zstd is the largest, at roughly an eighth of the samples outside waits, and no copy or checksum exceeds 4%. The rates were not improved.

### Python's confluent-kafka 2.14.0

These are single runs with default timeouts, on four nodes with the `s3-standard` profile.

- Two idempotent producers, one of them with zstd, and a group of two members in each protocol ran through two pauses of 30 s, a SIGKILL and a SIGTERM, each of a group's coordinator.
  All 160,446 records were acknowledged, and each group received each once, in order and at its acknowledged offset. No group rebalanced. A partition stalled for at most 31 s, the length of a pause.
- On one node with TLS, a producer with SASL sent 15,000 records of up to 400 KB in all five compression types, and both protocols read them back with a client certificate. A wrong token gave an authentication error.

## ZooKeeper 3.9.6

| Assumption | Source | Verdict |
|---|---|---|
| A write with the version that was read is conditional | `PrepRequestProcessor.checkAndIncVersion` | **Wrong** once in 2^32 writes of a container, which takes 16 months at 100 commits a second: the version wraps through -1, which means any version. The transaction now skips it. `PositionZnodesTest.writesStayConditionalWhenTheVersionWraps` |
| Negative versions are otherwise ordinary | The same test | Holds |
| Transaction ids do not run out | `Leader.propose` | Holds, but an ensemble elects a leader after 2^32 writes, which is every 17 days at 3,000 a second. To the witness that is an ordinary outage |
| A read on one connection may miss a write on the other | `PositionWriter` | Harmless: a read releases no commit, and its outdated version fails the next transaction |
| A transaction with an unknown outcome may be repeated on the first connection | `CuratorSession` | Holds: it is conditional, so a second copy conflicts, and the registers are read again |
| A moved, expired or unauthorized second session does not fail a commit | `TransactionConnection` | Holds: every error but a conflict closes it, and the first connection repeats the transaction |
| A chroot applies to the second connection | `ZooKeeperSecurity` | Holds: it is Curator's namespace, which `toOperations` prepends |
| 1,024 positions fit `jute.maxbuffer` | `PositionWriter` | Holds, at about a fifth of it |
| A fence lease ends in a suspension that stops the monotonic clock | `FenceLease` | Holds, through the wall clock. The [witness](../../docs/witness.md) documents a suspension that stops both |

## S3 and MinIO

| Assumption | Source | Verdict |
|---|---|---|
| The retrying store of a command repeats deletions | `SplitDeletion`; found by a fault test of the independent check | **Wrong** unless it has deleted a key, so one 503 ended a prune. `BackupTest.pruneRepeatsFailedDeletionsUnlessTheyAreRejected` |
| `DeleteObjectTagging` writes synchronously even if the object has no tags, and answers 204 | MinIO 7aac2a2c5: `PutObjectTags`, `UpdateMetadata`, `writeAllMeta` | Holds |
| A directory bucket refuses another storage class with `InvalidStorageClass` | The SDK's reference states only status 400 | Uncertain. With another code the PUT fails instead of using the default class; no data is lost |
| The storage class is the last signed header | Signature Version 4 sorts by name | Holds: `x-amz-storage-class` follows `x-amz-security-token` |
| A resumed download cannot mix two objects | `ResumedDownload` | Holds: it compares the offset, the size and the ETag |
| The JDK's XML parser accepts a full listing | JDK 25, tried | Holds. It refuses 100,000 entity references, and 1,000 keys have 2,000. CDATA arrives as text |
| A sweep is right for a listing in any order | `RetainedReferences` | Holds; it only reads more manifests |

Not checked against a source: the minimum sizes and durations of the storage classes, except 128 KB for Glacier Instant Retrieval, and the paging of Intelligent-Tiering configurations, of which only the first page is read.

## zstd-jni 1.5.7-9

| Assumption | Source | Verdict |
|---|---|---|
| Offsets and lengths are checked, and an error throws | `ZstdCompressCtx`, `ZstdDecompressCtx` | Holds. `findDirectByteBufferFrameCompressedSize` is a bare native call, but its arguments lie within the workspace, and an error cannot equal the stored size |
| A context is used by one thread at a time, and their number is bounded | `ZstdCompressor`, `BlockWorkspace` | Holds: a borrower does not yield |
| A truncated Kafka batch is an error, and closing the stream frees its native memory | `ZstdInputStreamNoFinalizer` | Holds |
| `getFrameContentSize` gets a direct buffer | `Zstd` | Holds: frames and read buffers are direct |
