# `repair` recreates a segment of a discarded history (open)

- **Found by** an independent model tester of the repair after a restore.
- **Symptom.** After the loss of a table chunk, a segment that only the discarded history had returns, empty, sealed and reported as uncertain.
- **Cause.** Since commit 841425fe, the repair lists the chunks of the restored epoch's successor. `ExtentRebuilder.findOwningSegment` takes any id at or above
  the restored counter for an unrecorded segment, even if all its chunks are discarded.
- **Tried.** No fix yet. That commit stays, because it recovers bytes that were lost before.
- **Test.** `RestoredStoreRepairTest.lostTableChunkRestoresNoSegmentOfTheDiscardedSuccessor`, an expected failure.
