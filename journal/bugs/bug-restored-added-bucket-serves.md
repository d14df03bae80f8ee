# A restored added bucket served without acceptance

- **Found by** an independent model tester of the operator's tools.
- **Symptom:** after a crash, the only log bucket was restored, and an acknowledged offset was reused.
- **Cause:** creation times were compared only in format buckets.
- **Fix:** the founder compares each added bucket with its owner record. That missed a bucket that was down then, or was restored while nodes ran, so
  the comparison is also a part of every member's verification of a bucket. A bucket with its identity and no owner record counts as a restore in progress.
- **Cost:** a founder waits up to 4 s for a bucket that is down. A verification takes a few more GETs. A chunk bucket that is restored while nodes run needs `accept-restore`.
- **Test:** `StoreIdentityTest.restoredLogBucketWaitsForAcceptanceAfterCrash` and `restoredBucketThatIsUnreachableAtTheStartWaitsForAcceptance`.
