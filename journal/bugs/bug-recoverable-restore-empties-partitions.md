# The restore of one deleted partition brought its topic back with the others empty

- **Found by** an independent model tester, on real processes.
- **Symptom.** A backup had all partitions of a deleted topic as recoverable segments. `restore --recoverable` of the first said that the backup lacked the others. A client then created them empty, and their restores were refused.
- **Cause.** The command looked for the other partitions only among the backup's live segments.
- **Fix.** A recoverable one counts too, so the topic returns with its last partition.
- **Test.** `KafkaRestoreTest.topicThatWasDeletedBeforeTheBackupReturnsWithItsLastPartition`.
