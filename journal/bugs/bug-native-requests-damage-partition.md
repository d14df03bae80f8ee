# A native append, seal, truncation or attribute update damaged a Kafka partition

- **Found by** the project's own review, as a documented limit.
- **Symptom.** The partition refused producers or had an unreadable start, and the role `write` sufficed for most of it.
- **Cause.** A container treated partitions as ordinary segments.
- **Fix.** The state machine refuses them outside the Kafka protocol's scope, unless the segment's import is open. A truncation is accepted where the index proves that a batch starts. See [the decision](../decisions/kafka-catalog-fencing.md).
- **Cost.** A native segment can no longer be written under a name of the form `kafka/TOPIC/SERIAL/PARTITION`.
- **Test.** `TopicCatalogTest.nativeRequestsCannotDamageAPartition`, and the test of that name in `KafkaNodeTest`.
