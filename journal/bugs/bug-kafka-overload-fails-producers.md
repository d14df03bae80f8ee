# An overloaded node failed its producers

- **Found by** the benchmark, and by an independent model tester.
- **Symptom.** Producers got `KAFKA_STORAGE_ERROR`, or lost their connections. 50 Java producers of 500 partitions got 13,557 such errors in a minute.
- **Cause.** (1) A batch of 170 bytes reserved those, but its container charged 13 KB, and a request of 500 such batches passed for light. (2) A batch was submitted after 2 s, whether or not it had room.
  (3) A request whose heap did not fit the budget `calls` closed its connection. (4) A container's refusal, as at its own share of the budget, failed all batches of the partition.
- **Fix.** (1, 2) A batch reserves its real charge, and waits until its request's timeout. (3) A request waits for its heap in a fair queue, without its parsed body. (4) The writer repeats a refused append for 5 s, and meanwhile returns its reservations.
- **Cost.** A request that has waited is parsed twice. While the store stalls, producers get no answer until their timeout.
- **Tests.** `KafkaMemoryTest`, `PartitionSimulationTest.refusedBatchesWaitForTheContainerUntilItCountsAsStalled`.
