# After a restore, `repair` dropped segments and bytes that a stored chunk held

- **Closed** by [repair by proof](../decisions/repair-by-proof.md). Only a stored start offset or deletion proves a truncation. `MixedBackupSimulationTest` now requires every stored byte of both backups, also for seeds 391 and 980. The rest of this entry describes the earlier repair.
- **Found by** an independent model tester, who saw once that two segments were absent until a second repair. That store was not kept. A simulation that mixes two backups
  by object then showed the symptom in 11 of 400 seeds, and missing bytes in 34 more.
- **Causes and fixes.**

  | Cause | Fix |
  |---|---|
  | The newer rows called a pack dead, and the backups lacked both the output of its compaction and that output's row. Its bytes counted as truncated or deleted | They are copied if such a row may be lost, and the pack may have been collected (`Disposal.mayReplaceLostCompaction`) |
  | A discarded compaction's output ended above the last key of the lost table chunk, so it replaced none of its rows | Any lost row above its start counts |
  | The successor's chunks replaced lost rows, but not lost log chunks | They replace both |
  | A missing log chunk stopped the check before it found that the successor had collected the journal | The diagnosis looks for a chunk without an intent (`UnrecordedChunks`) |
  | The reservation [claimed a discarded epoch that had slots](bug-restore-reuses-keys.md) | It does not |

- **Cost.** If a table chunk is lost and no operation has followed a restore, bytes that were truncated or deleted between the backups can reappear. Their segment is reported as uncertain.
- **Limit.** If a surviving row shows that some bytes died while their pack was live for other segments, they stay dead, since a deletion leaves the same objects.
- **Open.** Since the fix of the regression below, seed 391 of 1,000 takes the bytes of a stored pack for truncated, and reports their segment as uncertain. It was not traced.
- **Regression.** The first version ignored such a row if a lost one might have replaced it. An independent model tester of the fix showed that one lost table chunk then restored
  long-deleted segments, even without a restore. A mark is now also ignored only after a restore, or if the latest epoch lacks both its record and its first slot.
- **Tests.** `MixedBackupSimulationTest`, and `RestoredStoreRepairTest.lossOfTheNewestTableChunkRestoresNoDeletedSegmentOfALivePack`.
  Its expected failures, seed 391 and [seed 980](bug-repair-ignores-discarded-compaction.md), now pass in `repairKeepsEveryStoredByteAndLaterAddsNone`.
