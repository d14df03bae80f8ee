# kafka-python stalled after `Metadata` from a starting node

- **Found by** a model's reading of kafka-python 2.3.
- **Symptom.** Four consumers started while the container of the list of topics did not open. Three had no partition 50 s after it had opened.
- **Cause.** The client counts a response with `LEADER_NOT_AVAILABLE` for a topic as a success, and asks again only after 5 minutes. Its group meanwhile assigns no partition of that topic.
- **Fix.** For that client, such a response lists no broker, which it counts as a failure. All four then had their records within 5 s of the opening. One run of each build.
  It sends `ApiVersions` only on its first connection, so a connection without that request counts as its own.
- **Rejected.** A disconnection would make a producer resend the batches behind that request. librdkafka does not ask again after an empty list, so it must not get one.
- **Cost.** While one of its topics cannot be looked up, that client learns no new leaders of the others.
- **Test.** `KafkaAnswersTest.outageOfTheCatalogFailsAWholeCommitAndLetsClientsRepeatOffsetFetch`.
