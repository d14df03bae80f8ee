# `bucket relocate` accepted the original's bucket

- **Found by** an independent model tester of the operator's tools.
- **Symptom:** a copy got the original's URI and refused the correction, and its test cluster deleted the original's chunks.
- **Cause:** only the bucket's identity was compared, which every copy shares.
- **Fix:** The [ownership rule](bug-snapshot-uses-original-buckets.md). A bucket of another store needs `--take-over`, and a relocation can be corrected until the copy serves.
- **Cost:** a probe of 4 s if the copy has the original's name.
- **Test:** `BucketOwnershipTest.copyCannotRelocateToTheBucketOfTheOriginal`.
