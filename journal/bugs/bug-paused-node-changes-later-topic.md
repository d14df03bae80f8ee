# A paused node deleted a recovered topic's partitions, or set replaced limits

- **Found by** an independent model tester, with one pause during `DeleteTopics` and one during a change of retention. A failed change that left mixed limits was a known issue.
- **Symptom.** Partitions lost records that were acknowledged after the later request had succeeded.
- **Cause.** The node changed segments by name, and adopted whatever version they had.
- **Fix.** It reads each segment's version, confirms the entry, and sends a request that is conditional on that version. `DeleteSegment` gained that condition, and a recovery advances the version. The monitor completes a failed change. See [the decision](../decisions/kafka-catalog-fencing.md).
- **Cost.** One more read of the catalog for each page of up to 257 partitions. An owner of version 0.3 ignores the condition of a deletion; the segment id still fences all but a copy that was made during the deletion.
- **Test.** `TopicCatalogTest.pausedDeletionSparesTheRecoveredTopic`, `pausedDeletionDoesNotBeginAfterTheTopicHasReturned`, `pausedChangeOfRetentionDoesNotOverrideALaterOne`.
