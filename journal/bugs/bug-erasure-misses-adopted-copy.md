# An erasure missed a copy that `repair adopt` had brought back under its name

- **Found by** an independent model tester, on real processes.
- **Symptom.** A table chunk was lost while an obsolete one still had the name of a recovered copy. After `repair adopt`, the erasure of its source exited with 0, and the copy served the bytes.
- **Cause.** A repair marks a lost origin only while the tables have a loss. The first rebuild had no segment to mark, and the adoption saw intact tables.
- **Fix.** Every adopted segment that keeps its name gets a lost origin, so an erasure names it like one under `lost+found/`.
- **Cost.** While such a segment exists, an erasure of others needs `--keep-unidentified`.
- **Test.** `RecoverableBytesRepairTest.segmentThatIsAdoptedUnderItsNameHasALostOrigin`.
