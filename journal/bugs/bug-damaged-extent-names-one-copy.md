# A damaged extent depended on the one log copy that it names

- **Found by** an independent model tester of the core, with three log buckets.
- **Symptom.** After the loss of the named copy's bucket, `container compact` and `bucket replace` never finished, although reads used the other copies.
  After the extent's removal, `fsck` reported the other two copies as leaked until an audit found them.
- **Cause.** `CompactionJob` checked only that bucket, and `ChunkReferences` marked only that copy.
- **Fix.** Two reachable copies suffice. The release marks the slot in every log bucket in use, since a transaction must not wait for the epoch record that lists the copies.
- **Cost.** While that bucket is down, one GET of an epoch record for each check of such an extent.
- **The tools** had the same fault. `fsck` now reads the other copies while the named one's bucket is down, and `repair export` reads all copies of a log chunk in lost+found.
  Their tests are `LogCopyDamageTest.fsckReadsADamagedExtentWithoutTheBucketThatItNames` and `LogCopyRepairTest.lostAndFoundIsExportedFromAnotherCopy`.
- **Tests.** `LogCopyDamageTest.damagedExtentIsCompactedWithoutTheBucketThatItNames` and `compactionOrDeletionOfADamagedExtentReleasesAllCopies`.
