# An abandoned `DeleteTopics` deleted the next topic of its name

- **Found by** an independent model tester, with a pause of 40 s.
- **Symptom.** The request waited in the paused node's socket, and ran after its client had closed the connection and created the topic again.
- **Cause.** The handler ignored the disconnection, and its timeout began when the request was read.
- **Fix.** Deletions, added partitions and changes of settings check the connection before each compare-and-set, and a pause that has just ended counts toward their timeouts. The protocol has no send time, so a delay in the network on an open connection remains. See [the decision](../decisions/kafka-catalog-fencing.md).
- **Cost.** Such a request that really arrives within 2 s after a pause longer than its timeout gets `REQUEST_TIMED_OUT`.
- **Test.** `KafkaFailoverTest.abandonedDeletionSparesTheNextTopicOfItsName`, `PauseDetectorTest`.
