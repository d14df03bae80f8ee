# After a restore, `repair` ignored the only copy of bytes whose rows were lost (partly open)

- **Found by** an independent model tester of [the fix for another epoch's copy](bug-audit-deletes-earlier-epoch-copy.md).
- **Symptom.** One of two buckets was restored from before a compaction. After `repair`, up to 16 of 40 segments were absent or truncated, although the compaction's output had their bytes.
- **Causes.** A chunk of the restored epoch's successor was used only if a surviving row named a missing chunk. If the takeover found damage and skipped no epoch, it was never used.
  A checkpoint of the restored log also passed for an append after the restore, which made the repair drop a whole overlapping chunk.
- **Fix.** After the loss of a row, `DiscardedChunks` includes the successor's data chunks, whether or not it was skipped. They are copied and quarantined. A later pack does not bound a chunk if no operation has followed the restore.
- **Still open.** Chunks of later discarded epochs are not used, since that [served wrong bytes](bug-repair-uses-chunk-of-another-restore.md).
- **Cost.** One listing for each restore, and one more, in a repair of lost rows.
- **Tests.** In `RestoredStoreRepairTest`: `discardedCompactionReplacesLostRowsAfterACheckpoint` and `compactionOfASuccessorThatCollectedTheRestoredJournalReplacesAPack`.
  `compactionOfALaterDiscardedEpochReplacesRowsThatTheBackupLacks` is an expected failure.
