# `Metadata` stated a replaced partition count

- **Found by** a model's review of the cache of topics.
- **Symptom.** While the list of topics and the container of a topic's last or next partition were both unavailable, a node stated its cached count for 10 s. A producer could then send a key to another partition.
- **Cause.** A recent entry counted as confirmed.
- **Fix.** Without either confirmation, the request waits for the list.
- **Cost.** In that double outage, clients learn no new leaders of the topic until one of the containers serves again. That was already so after 10 s.
- **Test.** `TopicCatalogTest.cacheStatesNoRecentPartitionCountThatItCannotConfirm`.
