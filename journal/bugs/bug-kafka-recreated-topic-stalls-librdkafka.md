# librdkafka clients stalled after a topic was created again twice

- **Found by** an independent model tester.
- **Symptom.** Without a fault, some consumers read nothing from the third topic of a name, and a producer got no acknowledgement.
- **Cause.** A fetch beyond the end of the empty second topic raised its leader epoch, and the third had epoch 0 again. librdkafka ignores the leaders in metadata with a lower epoch.
- **Fix.** A topic that takes a name, by its creation or recovery, keeps at least the epoch of its predecessor.
- **Test.** `TopicCatalogTest.leaderEpochOfANameNeverDecreases`.
