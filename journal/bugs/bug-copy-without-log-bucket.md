# A copy without one of three log buckets could not be opened

- **Found by** an independent model tester of the operator's tools.
- **Symptom:** `relocate` needed the lost bucket, and `replace` needed its relocation.
- **Cause:** the check of the origin included the bucket to be retired.
- **Fix:** a retiring bucket of the original counts as unreachable, and gets no request.
- **Cost:** none.
- **Test:** `BucketOwnershipTest.copyReplacesALogBucketThatItLacksWithoutUsingTheOriginal`.
