# `repair` restored a deleted segment

Found by the repair simulation with three format and three log buckets, seeds 2, 3 and 8700.
The segment returned empty and sealed, although the lost table chunk had no row of it.

**Cause.** An obsolete table chunk had outlived the tombstone of the deletion, and its row counted as the segment.

**Fix.** A segment that only obsolete chunks describe exists only if it has live bytes or operations in the live log.

**Failed attempt.** Attributing a pack row to the segments of the pack in any bucket would have excused more losses in the checker. It was withdrawn, and the seeds pass without it.

**Cost.** None.

**Test.** `RepairSimulationTest.losesOnlyWhatTheDamagedObjectHeldWithAReplicatedLog`.
