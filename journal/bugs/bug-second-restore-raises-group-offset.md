# A second restore raises an idle group's offset

- **Found by** an independent model tester of consumers, on real processes.
- **Symptom:** a backup has offset 100 and 50 records, and the restored cluster returns 50. After 100 more records, a backup and another restore, it returns 100, so the group skips 50 records.
  The group must not have committed that partition between the restores.
- **Cause:** each `OffsetFetch` computes the lowered offset from `PartitionOrigin`, which describes only the latest segment id. Nothing stores the result.
- **Fix:** the attribute keeps the origins of all ids, and the offset is lowered to the lowest that follows the commit. Storing the lowered offset would leave a window until the
  group is first loaded. The first origin counts too, so an offset that was set before a partition's first record falls to 0 after a restore, which repeats records and skips none.
- **Test:** `KafkaRestoreTest.groupsAndProducersContinueAfterRestoreOfCluster`.
