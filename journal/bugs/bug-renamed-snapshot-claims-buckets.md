# A snapshot of a renamed store of format 3 claimed its original's buckets

- **Found by** an independent model tester of the owner records.
- **Symptom:** a cluster on the snapshot became the owner of the original's added bucket.
- **Cause:** without the URI of `format`, any location passed for the original's.
- **Fix:** the original is on the server of `format` or of an added bucket. Elsewhere, only its ZooKeeper proves it.
- **Cost:** a renamed store on a server of its own needs `--take-over` and `accept-restore` if its ZooKeeper is lost before the upgrade.
- **Test:** `BucketOwnershipTest.snapshotOfARenamedStoreOfFormat3DoesNotWriteInItsBuckets`.
