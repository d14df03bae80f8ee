# Under a hold, concurrent creations of a topic got a wrong error and leaked segments

- **Found by** an independent model tester.
- **Symptom.** The losers got `POLICY_VIOLATION`, and their segments stayed.
- **Cause.** Each contender created its segments before the entry, and had to delete them.
- **Fix.** The entry comes first, so a loser creates nothing. See [the decision](../decisions/kafka-catalog-fencing.md).
- **Cost.** A creation that times out can leave the topic existing, as in Apache Kafka.
- **Test.** `TopicCatalogTest.concurrentCreationsUnderAHoldLeaveOneTopic`.
