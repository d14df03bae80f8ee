# `repair` restored the bytes of a discarded history

- **Closed** by [repair by proof](../decisions/repair-by-proof.md). Fork lengths are explicit, in the tables and in the history's first epoch record. Without both, the unreferenced chunks of ancestors go to lost+found. The expected failure is an ordinary test. The rest of this entry describes the earlier repair.
- **Found by** the model author of [the fix for unreferenced copies](bug-repair-ignores-unreferenced-copies.md), and reproduced in a simulated test.
- **Symptom.** A store was restored from backups of different ages, and a table chunk was lost before the audit. An independent model tester showed that a later loss sufficed,
  if it included the quarantine rows of the discarded chunks. After `repair`, a segment had bytes of the discarded history beyond its end, and was reported only as uncertain.
- **Cause.** Without its row, a live chunk of the restored epoch could not be told from one that this epoch wrote after the backup of its journal.
- **Fix.** The restored journal has an intent for exactly the earlier chunks. The skipped epoch's record no longer marks that journal, and `DiscardedChunks` reads it after the loss of a row.
  A chunk without an intent neither extends a segment nor shows that one exists. It fills a gap below the known length only if no damaged object follows the restore. It is quarantined, not deleted.
- **Exception.** Backups of different ages can lack both a table chunk and the inputs of a compaction, and then no object states the restored length. If no operation and no damaged object
  follows the restore, the repair therefore still copies a whole discarded segment chunk. Its bytes were acknowledged at those offsets, and nothing has reused them.
- **Earlier attempts.** A chunk from after the restore takes precedence at each offset, a later append bounds the earlier chunks, and an obsolete table chunk from before a restore is ignored.
  These rules missed a segment without a later append. They remain for the open case, and for a restore that an earlier build accepted. Ignoring every chunk from before the restore would give up all its bytes.
- **Rejected.** Recording the highest chunk numbers in the skipped record needs a new field, and up to 4,096 GETs in each takeover. It is also inexact, since intents do not commit in the order of their numbers.
- **A repair before the acceptance.** Its reservation keeps the journal too, if a stored chunk has no intent. An owner's chunk in an epoch that a repair created counts as discarded.
- **Lost records.** `JournalIntents` uses the surviving ones. One record adds an intent and a later one publishes it, so a published chunk is unnamed only if the first
  is lost and the second is lost or a snapshot. Then the number of the next surviving intent of that type bounds the restored chunks.
- **Still open.** Without such a later intent, a chunk counts as restored. No rule can be right for a lost journal: a backup after "aaa" with the later pack "###", and a backup
  after both, leave the same packs and no row or record that names one. Ignoring the second pack would lose acknowledged bytes in the second case. A further copy of the intents would only raise the number of losses.
- **Cost.** Each accepted restore keeps up to 4,096 journal records of each container for good. Each reservation lists the latest epoch, and reads its journal.
- **Tests.** In `RestoredStoreRepairTest`: those that start with `lossOfTheTables`, and `discardedCompactionReplacesPacksWhoseRowsAreLost`. `MixedBackupSimulationTest`, `model/restored_chunks.pml`, and the mutants
  `collect-restored-journal` and `reservation-marks-journal`. `lossOfTheTablesAndTheRestoredJournalRestoresNoDiscardedBytes` is an expected failure.
