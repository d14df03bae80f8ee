# `ListOffsets` fenced an admin client after a restore

- **Found by** an independent model tester's script for retention after a restore, which could no longer finish. It was a regression of the [leader epochs](../decisions/kafka-leader-epochs.md).
- **Symptom.** A confluent-kafka admin client connected to a restored cluster, and producers then appended. Its `list_offsets` failed for all 80 partitions in three calls over 36 s.
- **Cause.** The first append after a restore raises the partition's epoch. The client sends the epoch of its cached metadata, and does not refresh that after `FENCED_LEADER_EPOCH`.
- **Fix.** `ListOffsets` fences no client. It states no epoch above the client's, since the Java client would then ignore `Metadata` until the topic has that epoch.
  `Fetch` and `OffsetForLeaderEpoch` still fence. Only consumers send them, and those refresh their metadata.
- **Cost.** A position that a client with an outdated epoch gets has no epoch until it reads a record.
- **Test.** `KafkaRestoreTest.runningConsumerSkipsNoRecordAfterARestore`.
