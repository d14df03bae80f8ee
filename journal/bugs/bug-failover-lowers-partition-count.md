# During a failover, Metadata stated a topic's old partition count

- **Found by** an independent model tester, who killed the owner of the catalog 30 s after `CreatePartitions`.
- **Symptom.** A producer sent one key to two partitions, so its order was lost.
- **Cause.** A node that could not read the catalog within 1 s answered from a cached entry of any age.
- **Fix.** It first checks that the entry's last partition exists and the next does not. If those containers are unavailable too, it uses only an entry of the last 10 s, and otherwise waits for the catalog.
  Never using the entry was rejected: a slow catalog would then fail every refresh.
- **Cost.** While the catalog and one of those two containers are both unavailable, `Metadata` for the topic waits up to 10 s, and can get the retriable `LEADER_NOT_AVAILABLE`. An old count remains possible for 10 s after a change.
- **Test.** `TopicCatalogTest.cacheStatesNoReplacedPartitionCountWhileTheCatalogIsUnavailable`.
