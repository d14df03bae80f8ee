# A group skipped records after a repair, or with a wrong clock after a restore

- **Found by** an independent model tester.
- **Symptom.** A repair left 50 of 100 records. The group had committed 100, and never received the first 50 new records. The case of the clock was a known limit.
- **Cause.** An offset was lowered only if its topic's id had changed, which a repair does not do, and then by comparing wall-clock times of different nodes.
- **Fix.** Each offset stores its partition's lineage: see [the decision](../decisions/kafka-offset-lineage.md).
- **Cost.** `OffsetFetch` needs the leaders of its partitions. A commit looks their segments up at most once a second, and the first one of a partition takes a second append. An offset has about 20 more bytes.
- **Test.** `GroupSimulationTest.storedLineageLowersAnOffsetAfterARepair` and `offsetWithoutLineageIsLoweredAfterARepair`; `KafkaRestoreTest.groupResumesWhereItsRecordsDivergeFromTheRestoredOnes`.
