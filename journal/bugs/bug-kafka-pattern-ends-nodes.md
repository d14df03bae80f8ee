# One subscription pattern ended every node

- **Found by** an independent model tester.
- **Symptom.** A consumer with `^((a{1000}){1000}){1000}` followed its group from node to node, and each ran out of heap.
- **Cause.** RE2/J expands nested repetitions without a limit, and the state machine compiled the pattern before any check.
- **Fix.** `SubscriptionPattern` computes the expanded size first. A group is charged for its distinct patterns, and matching yields after each topic.
- **Cost.** Patterns of over 16,384 elements, and case-insensitive ones beyond ASCII, are refused.
- **Test.** `SubscriptionPatternTest`, which also compares the estimate with RE2/J on random patterns, `GroupMemoryTest.distinctPatternsAreChargedWithTheirCompiledSize` and `KafkaLimitsTest.patternWithNestedRepetitionsIsRefused`.
