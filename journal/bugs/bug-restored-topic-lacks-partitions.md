# A restored cluster listed topics without their partitions

- **Found by** an independent model tester, who created topics during a backup.
- **Symptom.** Producers timed out for good, and the topic could not be created again.
- **Cause.** A backup captures containers at different instants, and nothing joined them afterwards.
- **Fix.** The leader or the monitor creates a listed partition that is missing and not recoverable. A backup pins the catalog's container last, so it never lists a topic whose deletion has begun. See [the decision](../decisions/kafka-catalog-fencing.md).
- **Cost.** One more round of pins in each backup. An older backup can still list a topic whose partitions are deleted; `segment recover` or a deletion resolves that.
- **Test.** `TopicCatalogTest.leaderCreatesAListedPartitionThatHasNoSegment`, `PinLeaseTest`, `CatalogSimulationTest`.
