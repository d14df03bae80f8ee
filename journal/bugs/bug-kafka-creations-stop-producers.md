# Concurrent `CreateTopics` requests stopped a producer

- **Found by** an independent model tester.
- **Symptom.** While 100 connections created 500 topics in each request, a light producer of the same node waited for over 40 s.
- **Cause.** Each request held about 0.7 MB of the budget `calls` for up to its timeout. Once that was full, the node closed every connection at its next request.
- **Fix.** A creation waits, before it is parsed, for its estimated heap in a fair queue that has 1/5 of that budget.
- **Limit.** Other large requests, such as offset commits, have no such queue. They can fill the budget, but [no longer exclude small ones](bug-large-requests-exclude-small-ones.md).
- **Test.** `KafkaLimitsTest.concurrentTopicCreationsLeaveMemoryForOtherRequests`.
