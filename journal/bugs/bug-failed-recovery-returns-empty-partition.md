# A failed recovery brought a topic back with an empty partition

- **Found by** an independent model tester, who corrupted the reads of one partition.
- **Symptom.** The partition reused its offsets, and the recovery could not be repeated.
- **Cause.** The command checked only that each name existed.
- **Fix.** A topic returns only when no partition's import is open, and nodes refuse to serve a partition or a catalog whose import is. See [the decision](../decisions/kafka-catalog-fencing.md).
- **Cost.** None measured.
- **Test.** `TopicCatalogTest.unfinishedCopyDoesNotBringItsTopicBack`, `deletedPartitionOfAnActiveTopicWaitsForItsWholeCopy`.
