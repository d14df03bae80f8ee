# A deleted topic with an empty partition was not recovered (fixed)

- **Found by** an independent model tester of consumers, on real processes.
- **Symptom:** `segment recover --prefix kafka/TOPIC/` recovered the other partitions, and said that the topic returns when the empty one is restored.
  A deleted consumer group, whose segment has only attributes, was not recoverable either.
- **Cause:** a grace period is a range of offsets, and an empty segment had none.
- **Rejected:** creating the missing partitions automatically. One that retention has emptied would start again at offset 0, below its groups' offsets.
  An empty range was rejected too: the end of a period, a replay and a repair's merge of rows all compare offsets, and could not tell it from the truncation before it.
- **Fix:** the range of a deletion ends at the length plus 1. No comparison changes, and listings clip the range to the length.
- **Cost:** the rows of a deleted empty segment stay for a day.
- **Tests:** `UndoTest.emptySegmentAndItsAttributesAreRecoverableForAWholePeriod`, and `KafkaRestoreTest.restoreAndRecoveryOfSegmentsBringBackDeletedTopicAndGroup`.
