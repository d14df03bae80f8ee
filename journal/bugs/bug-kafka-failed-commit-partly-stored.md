# A failed OffsetCommit was stored for some topics

- **Found by** an independent model tester.
- **Symptom.** During an outage of the catalog, one request got errors for two topics, and stored the offset of the cached one.
- **Cause.** Any failed lookup of a topic, also a timeout, only removed its partitions from the commit.
- **Fix.** Only an unknown, invalid or forbidden topic is omitted. Any other failure ends the request before it stores anything.
- **Cost.** None.
- **Test.** `KafkaAnswersTest.outageOfTheCatalogFailsAWholeCommitAndLetsClientsRepeatOffsetFetch`.
