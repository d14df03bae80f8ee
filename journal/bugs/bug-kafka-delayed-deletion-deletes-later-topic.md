# A delayed `DeleteTopics` deletes a later topic

Open.

- **Found by** review of [the catalog's fencing](../decisions/kafka-catalog-fencing.md).
- **Symptom.** The network delays a `DeleteTopics` on a connection that stays open. Its client repeats it on another connection, creates the topic again and produces. The first request then deletes the new topic with its records. [Undo](../../docs/data-protection.md#undo) recovers them for 24 hours.
- **Cause.** The request names its topic by name and has no send time, so a node cannot tell it from a new request.
- **Test.** `KafkaKnownBugTest.delayedDeletionDoesNotDeleteALaterTopic`, an expected failure. It models the delay by writing the request late, on a connection that is older than the second topic.
