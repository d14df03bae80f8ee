# `repair` recreated a segment of a discarded history

- **Found by** an independent model tester of the repair after a restore.
- **Symptom.** After the loss of a table chunk, a segment that only the discarded history had returned, empty, sealed and reported as uncertain.
- **Causes.** Since commit 841425fe, the repair lists the chunks of the restored epoch's successor. `ExtentRebuilder.findOwningSegment` took any id at or above
  the restored counter for an unrecorded segment, even if all its chunks were discarded. A discarded segment chunk also counted as live although no row of its segment could be lost.
- **Fix.** Discarded chunks alone show no segment. Such a chunk is retained only if a log chunk is lost, or if both the length and an extent of its segment may be lost.
  An intact counter excludes all later ids.
- **Tests.** `RestoredStoreRepairTest.lostTableChunkRestoresNoSegmentOfTheDiscardedSuccessor`, and `MixedBackupSimulationTest`, where 30 of 400 seeds had such a segment.
