# An accepted restore was refused after a later crash

- **Found by** an independent model tester of the check of restored added buckets.
- **Symptom:** no node joined, although nothing had been restored since `accept-restore`.
- **Cause:** a restored bucket that did not answer during the acceptance was never recorded as accepted.
- **Fix:** the acceptance lists those buckets in the assignment. The first member that reaches one records its present creation times, and
  removes it from the list before any other request. A new restore count expires every member's verification, so no append is acknowledged in a listed bucket.
- **Failed attempt:** a serving node recorded every restored bucket that it met. Another independent model tester showed that this also accepted a restore
  that no operator had accepted, and so hid a loss.
- **Cost:** one field in the assignment. The first use of a listed bucket needs ZooKeeper.
- **Test:** `StoreIdentityTest.acceptanceCoversOneRestoreOfAnUnreachableBucket`. The earlier expected failure demanded the behaviour of the failed attempt;
  `BucketOwnershipTest.bucketCountsAsRestoredUntilItIsAccepted` now forbids it.
