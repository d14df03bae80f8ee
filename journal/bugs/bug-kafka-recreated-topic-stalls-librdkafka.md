# librdkafka clients stalled after a topic was created again twice

- **Found by** an independent model tester.
- **Symptom.** Without a fault, some consumers read nothing from the third topic of a name, and a producer got no acknowledgement.
- **Cause.** A fetch beyond the end of the empty second topic raised its leader epoch, and the third had epoch 0 again. librdkafka ignores the leaders in metadata with a lower epoch.
- **Fix.** A topic that takes a name, by its creation or recovery, keeps at least the epoch of its predecessor.
- **The same after a second restore** of one backup, which the tester found too: its catalog has epoch 0, and a producer is never fenced. The first node that reads a restored catalog now stores its time as the lowest epoch.
  New topics start with it, and the others get it within about 20 s. That also lets a running consumer detect a topic that the backup lacks.
- **Cost.** In a restored cluster, the first append to each new partition makes the topic's consumers refresh their metadata.
- **Tests.** `TopicCatalogTest.leaderEpochOfANameNeverDecreases`, `KafkaRestoreTest.runningConsumerSkipsNoRecordAfterARestore`.
