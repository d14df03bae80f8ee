# A restored store referenced buckets that it did not have

- **Found by** an independent model tester.
- **Symptom:** a backup between `bucket retire --lost` and `repair` verified, but could not be restored. A damaged extent in a log bucket made reads hang, and `fsck`, `repair` and `backup` fail.
- **Cause:** a backup recorded only the active chunk buckets, and a restore rewrote only the keys of lost+found.
- **Fix:** a backup also records each retired bucket of which it has a chunk. A restore moves the log chunks of damaged extents to the format buckets, and records as retired each other index that a row names.
- **Cost:** between the retirement and the repair, each backup scans extents until it finds one in that bucket.
- **Test:** `RepairedBackupTest.backupBetweenTheRetirementOfALostBucketAndItsRepairIsRestorable`, `damagedExtentInALogBucketIsRepairedInARestoredClusterWithoutOne`.
