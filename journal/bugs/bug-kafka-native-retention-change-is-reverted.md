# A native change of a partition's retention succeeded, and was then reverted

- **Found by** a model's review of [the catalog's fencing](../decisions/kafka-catalog-fencing.md).
- **Symptom.** `SetRetention` on the segment of a Kafka partition succeeded. Within about 20 s the topic's settings replaced the policy, so a caller who had lengthened it could still see records expire.
- **Cause.** A container refused native appends, seals and attribute updates of a partition, but not this request.
- **Fix.** It refuses a policy that differs from the limits of the partition's active topic (`PartitionGuard`). Refusing all would break the recovery of a deleted topic by released tools. A node's own calls skip the check.
- **Cost.** A native change of a partition waits for the list of topics.
- **Tests.** `KafkaDamageTest.nativeRetentionChangeOfAPartitionIsRefused`, `TopicCatalogTest.nativeRequestsCannotDamageAPartition`.
