# `repair` dropped the writers of recoverable segments

- **Found by** an independent model tester, on real processes.
- **Symptom.** A segment was deleted, and an unrelated chunk of its container was repaired. After `segment recover`, its writer started at sequence 0, and stored its appends twice.
- **Cause.** The rebuild wrote the writer rows of the live segments only, but the extents of the recoverable ones too.
- **Fix.** Both use `SegmentDraft.keepsBytes`.
- **Test.** `RecoverableBytesRepairTest.deletedSegmentKeepsItsWriters`.
