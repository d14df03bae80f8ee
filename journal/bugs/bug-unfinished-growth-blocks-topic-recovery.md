# A topic that was deleted during its growth could not be recovered (fixed)

- **Found by** an independent model tester who reviewed the change that writes a topic's entry before its segments.
- **Symptom:** `CreatePartitions` timed out, and `DeleteTopics` followed. `segment recover --prefix` then waited for 741 partitions that had never existed, and exited with 0.
- **Cause:** the deletion recorded a partition count that included partitions without segments.
- **Rejected:** letting the recovery create whatever is not recoverable. A partition whose grace period has ended would return empty, although a backup has its records.
- **Fix:** before each attempt to mark the entry, the deletion creates the missing segments. A recovery of a whole topic that still lacks partitions exits with 4, and names the way out.
- **Cost:** such a deletion takes as long as the rest of the growth.
- **Tests:** `TopicCatalogTest.topicThatIsDeletedDuringItsGrowthCanBeRecovered` and `KafkaDamageTest.recoveryOfAWholeTopicFailsWhileAPartitionIsLost`.
