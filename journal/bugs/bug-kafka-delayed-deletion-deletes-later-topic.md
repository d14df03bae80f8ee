# A delayed `DeleteTopics` deleted a later topic (narrowed)

- **Found by** a model's review of [the catalog's fencing](../decisions/kafka-catalog-fencing.md).
- **Symptom.** The network delayed a `DeleteTopics` on a connection that stayed open. Its client repeated it on another connection, created the topic again and produced. The first request then deleted the new topic with its records.
- **Cause.** The request names its topic by name and has no send time. By the code, delayed changes of settings and of the partition count hit the later topic too.
- **Fix.** The previous response of the connection bounds the send time. The catalog stores when a name last passed from a deleted topic to an active one. If that is later, the node refuses the request, and only a client that still waits repeats it.
- **Cost.** One more read of the catalog for each such request. The Java client repeats it by itself. With confluent-kafka 2.14.0 and kafka-python 2.3.0, the caller got one error, and its second call succeeded.
- **Second fix.** Three more cases can be told apart (`DelayedRequestGuard`, `TopicAges`):

  | Case | Evidence |
  |---|---|
  | "Delete if it exists, then create", with the deletion repeated on another connection | A node has answered a deletion of that name. It now stores that time first, as for a reuse |
  | The creator's clock is ahead | A time in the future now counts. The repetition succeeds all the same, since the node remembers on its monotonic clock since when it knows each topic that it has checked |
  | Any deletion by the Java client, with any clocks | That client repeats a deletion after `NOT_CONTROLLER` until its timeout. So the node demands that unless it knew the topic before the connection's previous response |

- **Its cost.** Most deletions by the Java client take a second request and its backoff. The deletion of an unused name leaves an attribute.
- **A wrong first attempt** stored a deleted entry for the unused name, so that its creation counted as a reuse. "Delete if it exists, produce, delete" then failed in 10 of 10 runs with confluent-kafka and with kafka-python.
  The time of the deletion suffices, since a delayed request precedes its repetition. kafka-python also failed on each new admin client, whose request is the first of its connection. The acceptance of the connection now bounds
  such a request, or the start of a pause of the node around it.
- **Open, and why no node can fix it.** Take two runs. In one, a client sends a deletion, the network delays it, the client gives up without another request, and then the topic is created. In the other, the topic is created first, and the
  client sends the deletion on its idle connection. Every node receives the same bytes at the same times in both, so it decides alike. It could only ask for a repetition, and librdkafka never repeats a deletion: the second run, which is
  ordinary use, would fail. The client of the first run was told no outcome, so a late effect contradicts no answer. Apache Kafka deletes the topic in both.
  The same holds for a reuse whose creator's clock is behind by more than the time from the request to the creation, and for a client that sends the request before it has the previous response.
- **Tests.** `KafkaDamageTest`: `delayedDeletionDoesNotDeleteALaterTopic`, `delayedDeletionDoesNotDeleteTheFirstTopicOfItsName`, `idleAdminClientChangesATopicThatAnotherHasCreatedAgain`, and `abandonedDeletionDoesNotDeleteTheFirstTopicOfItsName`,
  whose last assertion is an expected failure; `TopicCatalogTest.reuseOfANameIsDetectedByANodeWhoseClockIsBehind`.
