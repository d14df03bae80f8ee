# One JoinGroup blocked an event loop for 10 s

- **Found by** an independent model tester.
- **Symptom.** Other producers waited while the state machine indexed a subscription of 990,000 topics.
- **Cause.** A subscription counted as one field, and the size of the group was checked after the operation.
- **Fix.** The size is checked first, and `ConsumerMetadata` limits the topics and partitions of subscriptions and assignments.
- **Cost.** Those bytes are parsed twice.
- **Test.** `GroupMemoryTest.subscriptionsAndAssignmentsWithTooManyFieldsAreRefused`.
