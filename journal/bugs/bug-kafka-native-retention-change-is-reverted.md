# A native change of a partition's retention succeeds, and is then reverted

Open.

- **Found by** review of [the catalog's fencing](../decisions/kafka-catalog-fencing.md).
- **Symptom.** `SetRetention` on the segment of a Kafka partition succeeds. Within about 20 s the topic's settings replace the policy, so a caller who has lengthened it can still see records expire.
- **Cause.** A container refuses native appends, seals and attribute updates of a partition, but not this request.
- **Workaround.** Change `retention.ms` or `retention.bytes` of the topic.
- **Test.** `KafkaKnownBugTest.nativeRetentionChangeOfAPartitionIsRefused`, an expected failure. It checks the missing refusal, not the replacement.
