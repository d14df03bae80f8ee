# After a restore, the audit deleted another epoch's only copy of some bytes

- **Found by** an independent model tester of [the fix for the restored epoch](bug-audit-deletes-restored-copy.md).
- **Symptom:** a node restarted after the appends, and a compaction ran between the backups of two buckets. About 40 s after `accept-restore`, the automatic
  audit deleted packs of epoch 1. `repair` then reported 293,573 bytes as lost that those packs had held.
- **Cause:** the audit quarantined only the chunks of the epoch directly before a skipped one.
- **Fix:** it quarantines the unreferenced table, pack and segment chunks of every epoch up to the last skipped one.
- **Sibling:** with older metadata, the only copy can be a compaction's output in a skipped epoch. The audit deleted it, and `repair` ignored it. If that is [the first skipped epoch](bug-repair-uses-chunk-of-another-restore.md), it now replaces the range of a missing chunk from before the restore.
- **Incomplete first fix:** the tester's script still lost 260,028 bytes in two containers whose audit had marked nothing. The collector deleted chunks that the restored metadata marked, and a repair of a table
  chunk marked unreferenced packs before its second check found the missing chunk. Both now quarantine them. The collector learns of the restore from the epoch record that it reads for the marked slots anyway.
- **Limit:** a compaction after the restore can still delete a pack whose dead extents are the only copy. The documented restore therefore keeps the backups until `repair` has run.
- **Withdrawn attempt:** it read every later epoch record for each page, and [`repair` could take the kept chunks for live](bug-repair-restores-discarded-bytes.md). An owner now caches the records' flags, and that bug is fixed.
- **Cost:** an owner that finds such an orphan reads each later epoch record once, also in a store that was never restored. The chunks of skipped epochs occupy space until `repair --release-quarantine`.
- **Tests:** `RestoreTest.auditKeepsTheUnreferencedChunksOfAnEpochBeforeTheRestoredOne`, `RestoredStoreRepairTest.chunkOfAnotherEpochReplacesAMissingOneAfterAnAudit`,
  `markedChunkReplacesAMissingOneAfterACollection`, `repairOfMetadataKeepsTheOnlyCopyOfRestoredBytes`, `model/restored_chunks.pml`, and the mutants `audit-deletes-restored-chunks` and `collect-restored-marks`.
