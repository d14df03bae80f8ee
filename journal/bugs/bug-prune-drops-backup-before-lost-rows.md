# A prune dropped the only intact backup after a repair of lost rows

- **Found by** an independent model tester, on real processes.
- **Symptom:** after the loss of a table block, `repair` and a backup, a prune or a follower dropped the earlier backups. The remaining one had 134 of 240 attributes, or after the loss of tables and a pack, no segment.
- **Cause:** the prune took a change of the backup's generation for lost rows. A repair keeps the generation unless it references further chunks, which says nothing about rows.
- **Fix:** the last backup before any new history stays until `--force`. That replaces the search for lost extents.
- **Rejected:** comparing the rows of both backups. On a busy cluster they always differ, so it would decide the same at a higher cost.
- **Cost:** one retained backup for each interval with a repair, also a lossless one.
- **Test:** `RepairedBackupTest.backupBeforeARepairThatLosesAWholeSegmentStays`. `backupBeforeARepairStaysAndIsPromotedBesideTheChunksOfThatRepair` now expects the reason `DISCONTINUITY` for the same backup.
