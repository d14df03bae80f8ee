# One corrupt pack stopped the compaction of intact extents

**Found by** an independent model tester.

**Symptom.** Beside a corrupt pack of 1,500 extents, only 1,024 extents of an intact pack were compacted.

**Cause.** The damage registry keeps 1,024 ranges, so the planner kept joining the others with intact extents.

**Fix.** An object with a dropped range counts as wholly damaged for compaction.

**Cost.** Its intact extents stay packed while the damage lasts.

**Test.** `BlockedContainerTest.compactionAvoidsTheDamagedRangesThatTheRegistryDrops`.
