# Consumers of many partitions exhausted the heap

- **Found by** an independent model tester.
- **Symptom.** Four consumers of 12,000 partitions ended a node within a minute. After one of three nodes with 18,000 partitions was killed, the others ended too.
- **Cause.** A fetch evicted its own partitions from the cache and started an uncharged load for each. The loads outlived the fetch, and their listeners retained it.
- **Fix.** Each query of a partition is charged until it ends, and queues in `LoadLimiter`. Callers share the queued read of a partition, which wakes its registered waiters, so no listener retains a fetch. The cache holds 18,000 partitions, and an eviction ends the long polls on its victim. See [the decision](../decisions/kafka-memory.md).
- **Cost.** Partitions, producers and their queries may take 1/12 of the heap instead of 1/32. About 1,100 queries run at a time.
- **Test.** `PartitionReaderTest.stateReadsOfAStalledContainerAreSharedAndBounded`, `PartitionCacheTest`, `KafkaLimitsTest.fetchesOfManyPartitionsDoNotAccumulateLoadsWhileTheStoreStalls`.
