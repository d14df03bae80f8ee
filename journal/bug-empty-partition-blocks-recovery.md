# A deleted topic with an empty partition is not recovered (open)

- **Found by** an independent model tester of consumers, on real processes.
- **Symptom:** `segment recover --prefix kafka/TOPIC/` recovers the other partitions, and says that the topic returns when the empty one is restored.
- **Cause:** an empty segment has no grace period. `segment create` of the missing name, and a second `segment recover`, bring the topic back.
- **Rejected:** creating the missing partitions automatically. One that retention has emptied would start again at offset 0, below its groups' offsets.
  A fix must give empty segments a grace period, with their attributes.
- **Test:** `KafkaRestoreTest.restoreAndRecoveryOfSegmentsBringBackDeletedTopicAndGroup`, an expected failure.
