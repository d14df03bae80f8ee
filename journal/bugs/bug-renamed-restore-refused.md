# The restore of a renamed store of format 3 was refused

- **Found by** an independent model tester of the owner records.
- **Symptom:** `bucket relocate` reported that the store's own bucket belonged to another store.
- **Cause:** the id of the store that had added the bucket was inferred only from the URI of `format`.
- **Fix:** both ids follow from [one inferred location](bug-renamed-snapshot-claims-buckets.md).
- **Cost:** on a host name of its own, it still needs `--take-over`: nothing there tells it from a copy.
- **Test:** `BucketOwnershipTest.renamedStoreOfFormat3ThatIsRestoredInPlaceKeepsItsBuckets`.
