# A coordinator's move after CreatePartitions ended a consumer

- **Found by** an independent model tester.
- **Symptom.** A member got the fatal `UNKNOWN_SERVER_ERROR`.
- **Cause.** The new coordinator used a list of topics that was up to 15 s old, and Kafka's assignor throws for a stored assignment with more partitions than the topic has.
- **Fix.** A group accepts only a list whose read began after its load.
- **Cost.** The first heartbeat after a load waits for a read of the catalog, which concurrent loads share, and is refused with a retriable error while the catalog is unavailable.
- **Test.** `KafkaAnswersTest.loadedGroupSeesThePartitionsThatWereAddedBeforeItsLoad`.
