# A full node refused reserved batches, and evicted healthy producers

- **Found by** CI.
- **Symptom.** `KafkaMemoryTest` failed now and then on a loaded machine. In 25 runs on two busy cores, three saw `KAFKA_STORAGE_ERROR` before any batch had waited 2 s, and one lost connections. No run had an error from its set-up, which an earlier change of the test had assumed.
- **Cause.** (1) A batch reserved its bytes in the append budget, but the container charged them again without regard to that. Meanwhile request frames, which have a higher priority, had filled the pool. (2) A frame counted as stalled after 500 ms of wall-clock time, also while it waited for the node. By the code, so did the frame of every long poll.
- **Fix.** (1) An append carries its reservation, and the pool cannot refuse it a second time. (2) The event loop of a connection confirms a stall before its frames can be evicted. A fetch releases its frame after parsing.
- **Cost.** A Kafka client that stalls within a frame is evicted after about 0.7 s instead of 0.5 s, and complete frames after 3.5 s.
- **Test.** `KafkaMemoryTest`, again with its strict check, `AppendMemoryTest.reservationHoldsAfterAnotherBudgetHasFilledThePool`, `StallMonitorTest`, `KafkaLimitsTest.longPollHoldsNoFrame`.
