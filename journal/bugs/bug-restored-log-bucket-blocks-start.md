# One restored log bucket of three kept every node from starting

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** After a crash of all nodes, the first node refused the whole store. The documented `bucket replace` needs nodes, so only `accept-restore` remained, which discards evidence.
- **Cause.** `CopyCheck` refused any restored added bucket, although a running member only stops using it.
- **Fix.** If it is the only restored bucket and the log has three copies, the founder leaves it to `RestoredBucketCheck`, as it does with an unreachable one.
  The conflict names the bucket, and nothing reads or writes it. After a graceful stop it is still verified and accepted.
- **Cost.** None.
- **Test.** `StoreIdentityTest.clusterServesWithoutOneRestoredLogBucketOfThreeAfterCrash`.
