# librdkafka consumers stayed stalled after an outage

- **Found by** an independent model tester.
- **Symptom.** Consumers that started during an outage of the store received nothing after it.
- **Cause.** librdkafka does not repeat `OffsetFetch` after `COORDINATOR_NOT_AVAILABLE` or `NOT_COORDINATOR`, which the node sent while it was still the coordinator.
- **Fix.** Every temporary failure of that request is `COORDINATOR_LOAD_IN_PROGRESS`, unless the group's container is assigned to another node. That case has [another fix](bug-kafka-moved-group-stalls-librdkafka.md).
- **Cost.** None.
- **Test.** `KafkaAnswersTest.outageOfTheCatalogFailsAWholeCommitAndLetsClientsRepeatOffsetFetch`.
