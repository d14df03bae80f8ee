# After a restore, `repair` ignored the only copy of bytes whose rows were lost

- **Closed** by [repair by proof](../decisions/repair-by-proof.md). A chunk's epoch names its history, and the fork lengths decide whether it counts. Chunks of formats 1 to 5 go to lost+found, or are used with `--assume-one-history`. The expected failures are ordinary tests. The rest of this entry describes the earlier repair.
- **Found by** an independent model tester of [the fix for another epoch's copy](bug-audit-deletes-earlier-epoch-copy.md).
- **Symptom.** One of two buckets was restored from before a compaction. After `repair`, up to 16 of 40 segments were absent or truncated, although the compaction's output had their bytes.
- **Causes.** A chunk of the restored epoch's successor was used only if a surviving row named a missing chunk. If the takeover found damage and skipped no epoch, it was never used.
  A checkpoint of the restored log also passed for an append after the restore, which made the repair drop a whole overlapping chunk.
- **Fix.** After the loss of a row, `DiscardedChunks` includes the successor's data chunks, whether or not it was skipped. They are copied and quarantined. A later pack does not bound a chunk if no operation has followed the restore.
- **Later epochs.** Their chunks may follow another restore, and using them all [served wrong bytes](bug-repair-uses-chunk-of-another-restore.md). But each acceptance is in the owner records of every format bucket.
  If all show exactly one, the repair now uses the chunks of all discarded epochs in those buckets. An acceptance that no owner record shows, as of a snapshot, is not counted, so backups from before and after it must not be combined.
- **Siblings.** `MixedBackupSimulationTest` found two. The repair missed a collected journal if the next epoch's record was absent, and dropped a segment without a report.
  And any absent epoch record passed for a possible restore, which excluded all earlier chunks; now it does not if the next record shows an owner.
- **Still open.** After an earlier restore or move, before the acceptance, or in an added bucket, those chunks are not used. Nor is a chunk before two consecutive absent epoch records (seed 980 of 1,200).
  The container's objects cannot decide. Take a backup whose lost pack held "###", and a third epoch that compacted it. A backup whose lost pack held "bbb" has the same rows and records,
  and a third epoch that appended "###" after an older restore writes the same chunk. Only a history id in each chunk would help, and no released format has one.
- **Cost.** One listing for each restore, and up to two more, in a repair of lost rows. Each `repair` reads the owner records.
- **Tests.** In `RestoredStoreRepairTest`: `discardedCompactionReplacesLostRowsAfterACheckpoint`, `compactionOfASuccessorThatCollectedTheRestoredJournalReplacesAPack` and
  `compactionOfALaterDiscardedEpochReplacesRowsAfterTheFirstRestore`. `BucketOwnershipTest.onlyTheFirstAcceptedRestoreProvesOneHistory`.
  The former expected failure now passes as `compactionOfALaterEpochReplacesRowsThatTheBackupLacks`, with the compacting epoch 3.
