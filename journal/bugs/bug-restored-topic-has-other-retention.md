# A restored or recovered Kafka topic applied other limits than it reported

- **Found by** an independent model tester, with `restore --segment`, `segment recover`, and a cluster restore from a backup during which limits changed.
- **Symptom.** A topic that reported `retention.ms=-1` deleted new records. A recovered one that reported a limit removed nothing.
- **Cause.** The limits were stored in the entry and in each partition, and only a change of the settings copied them.
- **Fix.** Retention reads the entry before it truncates a partition (`PartitionGuard`). A recovery sets the entry's limits, and `TopicMonitor` corrects every other difference. See [the decision](../decisions/kafka-catalog-fencing.md).
- **Cost.** One read of the catalog for each topic and pass of retention that has something to truncate. Kafka partitions do not expire while the catalog is unavailable.
- **Test.** `TopicCatalogTest.retentionKeepsWhatTheEntryKeepsAndTheMonitorCompletesAChange`, `KafkaRestoreTest.restoredTopicGetsItsLatestLimitsAndThePartitionsThatTheBackupLacks`, `CatalogSimulationTest`.
