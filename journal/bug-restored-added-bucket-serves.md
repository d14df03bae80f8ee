# A restored added bucket served without acceptance

- **Found by** an independent model tester of the operator's tools.
- **Symptom:** after a crash, the only log bucket was restored, and an acknowledged offset was reused.
- **Cause:** creation times were compared only in format buckets.
- **Fix:** the founder compares each added bucket with its owner record. A bucket that is down then is not compared, unless it is the only log bucket.
- **Cost:** a founder waits up to 4 s for a bucket that is down.
- **Test:** `StoreIdentityTest.restoredLogBucketWaitsForAcceptanceAfterCrash`.
