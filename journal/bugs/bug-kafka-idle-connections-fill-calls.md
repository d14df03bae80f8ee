# Idle Kafka connections prevented listings of topics

- **Found by** an independent model tester.
- **Symptom.** With 9,900 idle connections, `Metadata` for all topics timed out.
- **Cause.** Each held 8 KiB of `calls`, including the slot of a request that it did not have.
- **Fix.** An idle connection holds 2 KiB, and a request is charged its own slot.
- **Cost.** None measured.
- **Test.** `KafkaLimitsTest.idleConnectionsHoldLittleOfTheBudgetForCalls`.
