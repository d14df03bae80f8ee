# A repair hides log chunks that are lost with the last checkpoint record (open)

- **Found by** the model author of [the fix that caused it](bug-repaired-container-stays-behind.md). An independent model tester reproduced it on real processes.
- **Symptom.** The records of the last checkpoint are damaged, and all later log chunks are lost. After `repair`, the container serves without their appends
  and reuses their offsets, although the cluster's evidence has their position.
- **Cause.** The repair cannot count the slots that the lost checkpoint had collected, so it records the log's end as unknown, and evidence cannot contradict it.
- **Tried.** No fix yet. With the lowest possible end instead, a container that had lost nothing did not open.
- **Test.** `LostTailTest.offsetsOfLogChunksThatAreLostWithTheLastCheckpointRecordAreNotReused`, an expected failure.
