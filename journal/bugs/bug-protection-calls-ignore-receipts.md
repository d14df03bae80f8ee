# Only one service verifies receipts

- **Found by** an independent model tester, on real processes.
- **Symptom.** After a loss of commits, an erasure with an earlier plan destroyed another client's segment, which had received the same id.
- **Cause.** The interceptor was installed on the segment service alone.
- **Fix.** Every service that can reach a container gets it. `MethodRule` replaces four tables with defaults by one without, which states each method's grant, audit and whether it mutates.
- **Test.** `MethodRuleTest` calls every method of a container with a lost receipt, and under a hold, and reads the audit log. `KafkaSecurityTest.everyApiFollowsItsRule` does that for grants, holds and the audit log of each Kafka API.
