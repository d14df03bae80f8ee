# `repair` can restore the bytes of a discarded history (open)

- **Found by** the model author of [the fix for unreferenced copies](bug-repair-ignores-unreferenced-copies.md), and reproduced in a simulated test.
- **Symptom.** A store is restored from backups of different ages, and a table chunk is lost before the audit. An independent model tester showed that a later loss suffices,
  if it includes the quarantine rows that the audit wrote for the discarded chunks. After `repair`, a segment has bytes of the discarded
  history at offsets that no surviving chunk from after the restore holds, such as beyond its end, unless a pack or log chunk holds a later append. The segment is reported only as uncertain.
- **Cause.** Without its row, a live chunk of the restored epoch cannot be told from one that this epoch wrote after the backup of its journal.
- **Tried.** A chunk from before a restore is now ignored unless its row may be lost, which fixes the loss of journal records. A chunk from after the restore also takes precedence
  over it at each offset, and it is ignored if it ends above the start of a later append in a pack or log chunk (`appendsAfterARestoreSupersedeDiscardedBytes`).
  A segment chunk gives no such bound, since compaction also copies earlier bytes. With only these rules, a real cluster still served discarded bytes,
  because discarded table chunks supplied their rows. An obsolete table chunk from before a restore is therefore ignored.
  Ignoring every such data chunk would give up all bytes
  from before the restore. Not built: recording the restored epoch's highest chunk numbers in the skipped epoch's record.
- **Test.** `RestoredStoreRepairTest.lossOfTheTablesBeforeAnAuditRestoresNoDiscardedBytes`, an expected failure.
