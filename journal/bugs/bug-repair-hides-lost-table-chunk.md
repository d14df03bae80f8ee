# `repair` can miss a table chunk that is lost together with several journal records

- **Closed** by [repair by proof](../decisions/repair-by-proof.md). A journal version that no snapshot and consecutive deltas prove suspends every segment. The expected failure is an ordinary test. The rest of this entry describes the earlier repair.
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
- **Second partial fix.** A live segment has both a name row and a segment row. If only one survives and no known loss explains that, the repair reports all segments.
  This finds the lost output in the test. It changed none of the 7 failures in 600 seeded histories with a lost chunk and up to 7 corrupt records, which were not traced.
- **Still open.** A chunk without the counters has no range: a later output of a merge, or an earlier chunk of a checkpoint that needs several. Its loss stays unnoticed if it held
  only writers, or if a deeper level has older versions of its rows. Each chunk would have to name its siblings, which needs a new format and was not built.
- **Needless seals.** `losesOnlyWhatSeveralCorruptObjectsHeld` failed for seed 24 with three buckets and three log buckets. One lost record had published a flush, so the known chunks
  did not reach the threshold of the merge in another, and its inputs counted as lost. If a merge's first output is stored, each further lost record now counts as a possible flush.
  That seed passes with this change. Of 300 histories with only such corrupt records, 5 instead of 6 still fail the checker, and were not traced.
- **Also seen once**, and not traced: a segment that the repair restored and reported as uncertain referenced a pack that was absent afterwards.
- **Tests.** In `LostMetadataRepairTest`: `lossOfATableChunkWithSeveralRecordsUndoesNoRetentionChangeWithoutAReport`, `lossOfAnEarlierCheckpointWithItsRecordsIsReported`,
  `lossOfOneOutputOfAMergeWithSeveralRecordsIsReported`, `lossOfTheRecordsOfAFlushAndItsMergeSealsNothing`,
  and the expected failure `lossOfAMergeOutputWithOnlyWritersAndSeveralRecordsIsReported`. The mutant `repair-ignores-checkpoint-gap`.
