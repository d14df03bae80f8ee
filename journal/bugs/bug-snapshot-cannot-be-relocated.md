# A disk snapshot with added buckets could not be restored

- **Found by** an independent model tester of the operator's tools.
- **Symptom:** `bucket relocate` refused a snapshot at another endpoint.
- **Cause:** the snapshot counted as the original, whose buckets cannot move.
- **Fix:** The [ownership rule](bug-snapshot-uses-original-buckets.md). If the recorded endpoint is gone, the command needs `--take-over`, unless one server has the bucket and the first format bucket. `dev` keeps its emulator's port.
- **Cost:** none.
- **Test:** `BucketOwnershipTest.snapshotOfALostServerIsRelocated`.
