# One bucket was added to a copy and to its original

- **Found by** an independent model tester of the operator's tools.
- **Symptom:** the copy's audit deleted the original's chunks.
- **Cause:** an existing identity of the same cluster counted as that of an interrupted command.
- **Fix:** The [ownership rule](bug-snapshot-uses-original-buckets.md). The create of the owner record decides between two stores.
- **Cost:** two PUTs for each added bucket.
- **Test:** `BucketOwnershipTest.onlyOneOfTwoStoresAddsABucket`.
