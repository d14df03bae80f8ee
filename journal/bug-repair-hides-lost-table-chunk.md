# `repair` can miss a table chunk that is lost together with several journal records (partly open)

- **Found by** the model author of [the fix for one lost record](bug-repair-restores-outdated-rows.md), and by the repair simulation.
- **Symptom.** A seal, a retention change, a deletion or a writer's sequence is undone without a report, or an empty segment disappears.
- **Cause.** With several lost records, an absent chunk passes for a collected or unwritten one. No exact rule exists with today's objects: the loss of a checkpoint's record,
  the next record and its table chunk can leave the same readable objects as the loss of two records that published nothing. In an epoch from before format 4, the last
  checkpoint's record alone can have that effect, if no later record shows the collection of its log.
- **Tried.** Reporting whatever cannot be proved intact. An owner numbers its table keys consecutively, so a gap shows a key of which no record survives. The repair
  reported all segments if a lost record could have published an absent key and its sources could be collected. The table counts the failures of the repair's checker in
  seeded histories with 2 to 4 corrupt records near the journal's end; the first row is with six buckets, and the second with one.

  | Repair | With a lost table chunk, of 973 | Needless seals without one, of 515 |
  |---|---:|---:|
  | Before the attempt | 23 | 0 |
  | Attempt | 1 | 54 |

  The attempt was dropped. It contradicts the simulation's check that lost records alone cost nothing, which then failed on 4 of 30 seeds. An exact rule in more cases
  would need each table chunk to name the chunks that it replaces.
- **Partial fix.** From format 5, a checkpoint's chunk states the range of log positions that it covers, and a merge's first output covers all earlier ones (`CheckpointRange`).
  A gap between these ranges, or an end below a checkpoint that the journal or the log proves, shows a lost chunk. The repair then reports all segments. The checker is unchanged.
  With 2 to 5 corrupt records, its failures fell from 39 to 9 of 800 histories with a lost chunk. Without one, the same 4 of 400 have needless seals as before.
- **Still open.** A chunk without the counters has no range: a later output of a merge, or an earlier chunk of a checkpoint that needs several. Each would have to name its siblings.
- **Needless seals.** `losesOnlyWhatSeveralCorruptObjectsHeld` fails for seed 24 with three buckets and three log buckets, with and without this fix: four corrupt records make absent merge inputs count as lost.
- **Also seen once**, and not traced: a segment that the repair restored and reported as uncertain referenced a pack that was absent afterwards.
- **Tests.** In `LostMetadataRepairTest`: `lossOfATableChunkWithSeveralRecordsUndoesNoRetentionChangeWithoutAReport`, `lossOfAnEarlierCheckpointWithItsRecordsIsReported`,
  and the expected failure `lossOfOneOutputOfAMergeWithSeveralRecordsIsReported`. The mutant `repair-ignores-checkpoint-gap`.
