# A delayed `DeleteTopics` deleted a later topic (narrowed)

- **Found by** a model's review of [the catalog's fencing](../decisions/kafka-catalog-fencing.md).
- **Symptom.** The network delayed a `DeleteTopics` on a connection that stayed open. Its client repeated it on another connection, created the topic again and produced. The first request then deleted the new topic with its records.
- **Cause.** The request names its topic by name and has no send time. By the code, delayed changes of settings and of the partition count hit the later topic too.
- **Fix.** The previous response of the connection bounds the send time. The catalog stores when a name last passed from a deleted topic to an active one. If that is later, the node refuses the request, and only a client that still waits repeats it.
- **Cost.** One more read of the catalog for each such request. The Java client repeats it by itself. With confluent-kafka 2.14.0 and kafka-python 2.3.0, the caller got one error, and its second call succeeded.
- **Limits.** The two nodes' clocks must differ by less than the time from the request to the creation, and from the creation to its arrival. Format 9 and earlier neither store nor check the time.
- **Open.** The delayed request can still delete the *first* topic of its name, as after "delete if it exists, then create". It has the same bytes, on a connection with the same history, as a timely request for a topic that another client has just created.
  Only a repetition distinguishes the two, and two of three clients would then fail an ordinary deletion.
- **Tests.** `KafkaDamageTest`: `delayedDeletionDoesNotDeleteALaterTopic`, `idleAdminClientChangesATopicThatAnotherHasCreatedAgain`, and the expected failure `delayedDeletionDoesNotDeleteTheFirstTopicOfItsName`.
