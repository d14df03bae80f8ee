# After a restore, the audit can delete an earlier epoch's only copy of some bytes (open)

- **Found by** an independent model tester of [the fix for the restored epoch](bug-audit-deletes-restored-copy.md).
- **Symptom:** a node restarted after the appends, and a compaction ran between the backups of two buckets. About 40 s after `accept-restore`, the automatic
  audit deleted packs of epoch 1. `repair` then reported 293,573 bytes as lost that those packs had held. The documented order, `repair` first, races with that audit.
- **Cause:** `OrphanScanner.isRestored` is true only for the epoch directly before a skipped one.
- **Tried:** quarantining the orphans of every unskipped epoch below any skipped one. The test below then passes. The change was withdrawn for two reasons, both from reading the code:
  - The audit finds a skipped epoch only by its record. Each page with an old orphan would cost a GET for every later epoch, also in a store that was never restored.
  - All older orphans would stay until the quarantine is released, and [`repair` can take such chunks for live](bug-repair-restores-discarded-bytes.md) after the loss of a table chunk.
- **Not built:** recording the last restore in the journal state, which changes the format.
- **Test:** `RestoreTest.auditKeepsTheUnreferencedChunksOfAnEpochBeforeTheRestoredOne`, an expected failure.
