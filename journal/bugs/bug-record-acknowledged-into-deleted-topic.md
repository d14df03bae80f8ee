# A record was acknowledged into the recovered segment of a deleted topic

- **Found by** an independent model tester, who moved a partition to a node with an old cached entry.
- **Symptom.** No consumer got the record. The same cache applied replaced settings of any age.
- **Cause.** The cache relied on an outdated entry naming no existing segment, which a recovery made false.
- **Fix.** A leader confirms the entry before it serves a segment id that has no append of a leader. A cached entry expires after 10 s, and is then used only while the catalog is unavailable. See [the decision](../decisions/kafka-catalog-fencing.md).
- **Cost.** Loading a partition that was never written, or was just restored, needs the catalog. The first request for an idle topic waits for one read, at most 1 s.
- **Test.** `TopicCatalogTest.copyOfAReplacedTopicAcceptsNoRecordUntilItsTopicReturns`, `cacheServesAnExpiredEntryOnlyWhileTheCatalogIsUnavailable`.
