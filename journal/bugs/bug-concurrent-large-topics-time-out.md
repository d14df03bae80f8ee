# Concurrent creations of large topics timed out

- **Found by** an independent model tester, as a lead.
- **Symptom.** Of eight concurrent creations of 4,096 partitions on one node with `s3-standard`, four ended after 8, 17, 25 and 36 s, and four timed out after 60 s.
- **Cause.** All changes shared 256 concurrent calls, and one took them all again for each page. The others, small ones too, created one partition at a time.
- **Fix.** There are 1,024, and a page takes at most half of those that are free. Concurrent changes converge to equal shares, and leave one share free. All eight then ended within 34 to 42 s. Both are single runs on five shared cores.
- **Cost.** Up to 768 more tasks of about 8 KiB, which are in no budget. Beyond the node's rate, concurrent creations now finish late together, instead of one after another.
- **Test.** `TopicCatalogTest.largeCreationsDoNotMakeASmallerOneSerial`.
- **Open.** If the node cannot create all partitions within the timeout, equal shares make every creation miss it. `ConcurrentCreationTest.someConcurrentCreationsEndInTime` is an expected failure: without CPU time,
  twelve topics end after 22 to 30 s, against its timeout of 15 s. One after another, the first two end after 4 and 8 s. Serving the oldest large change first was not tried.
