# A consumer that ran through a restore skipped records (narrowed)

- **Found by** a model's review of the fix for committed offsets after a repair or restore.
- **Symptom.** A consumer was at offset 10, and the cluster was restored to 5 records. Producers added 10 more before its next fetch. It continued at 10 without an error, and never got the new records 5 to 9.
- **Cause.** A running consumer keeps its position in its own memory. A Kafka client detects a truncation by leader epochs, which a node did not provide.
- **Fix.** [Leader epochs](../decisions/kafka-leader-epochs.md), with `OffsetForLeaderEpoch`.
  A model's review found that a partition that was empty in the backup got no later epoch. Its first append now also stores an origin for the segment's previous id.
- **Cost.** A consumer validates its position after each change of the leader, and when it starts from a committed offset: one linearizable read.
- **Open.** A consumer that has no epoch for its position never asks. Its fetch has the same bytes as that of a consumer that has read the new records, so no answer is right for both. Only offsets that are never reused would help, and they would have gaps.
- **Test.** `KafkaRestoreTest.runningConsumerSkipsNoRecordAfterARestore`, whose last assertion is an expected failure; `PartitionEpochsTest`.
