# The audit log omitted some changes of offsets and of the list of topics

- **Found by** a model's review of the documented limits.
- **Symptom.** A reset that raised an offset within a minute of its connection's previous one had no line. Nor had a native attribute update of `kafka-internal/topics`, which can delete a topic.
- **Cause.** The first looked like the periodic commit of a consumer with its own assignment. The second has only a segment id.
- **Fix.** Every commit without a membership that changes an offset is logged. An attribute update first runs without access to internal segments, and is logged and repeated if that is denied.
- **Cost.** Two lines for each commit of such a consumer that has progressed.
- **Test.** `KafkaSecurityTest.heldTopicStaysUsableAndChangesAreAudited`.
