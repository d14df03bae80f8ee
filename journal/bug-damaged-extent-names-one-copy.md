# A damaged extent depended on the one log copy that it names (partly open)

- **Found by** an independent model tester of the core, with three log buckets.
- **Symptom.** After the loss of the named copy's bucket, `container compact` and `bucket replace` never finished, although reads used the other copies.
- **Cause.** `CompactionJob` checked only that bucket.
- **Fix.** Two reachable copies suffice.
- **Cost.** While that bucket is down, one GET of an epoch record for each check of such an extent.
- **Still open; no fix tried.** `ChunkReferences` marks only the named copy, so `fsck` reports the other two as leaked until an audit finds them.
  `fsck` also fails while the named bucket is down, until the extent is compacted.
- **Tests.** `LogCopyDamageTest.damagedExtentIsCompactedWithoutTheBucketThatItNames`, and the expected failure `compactionOfADamagedExtentReleasesAllCopies`.
