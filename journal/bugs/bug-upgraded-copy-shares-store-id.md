# The upgrade gave a copy of format 3 the store id of its original

- **Found by** an independent model tester of the operator's tools.
- **Symptom:** `bucket add` accepted one bucket for both stores, and the copy's audit deleted the original's objects there.
- **Cause:** the first id followed from the URI of `format` if the bucket name was equal, and the copy's own ZooKeeper passed for proof that it was at that URI.
- **Fix:** a store whose endpoint its ZooKeeper knows derives its first id from its own URI.
- **Cost:** if that URI differs from the one of `format`, the restore of a backup of format 3 beside the live added buckets needs `relocate --take-over`.
- **Test:** `BucketOwnershipTest.upgradeGivesACopyOfFormat3ItsOwnStoreId`.
