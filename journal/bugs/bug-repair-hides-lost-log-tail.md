# A repair hid log chunks that were lost with the last checkpoint record

Found by an independent model tester of [the fix that caused it](bug-repaired-container-stays-behind.md).
`repair` reported no loss, and the container served without an acknowledged append and reused its offset, although the evidence had its position.

**Cause.** The repair could not count the slots that the lost checkpoint had collected, so it recorded the end of the log as unknown, which no evidence contradicts.

**Fix.** That part of the earlier fix is undone: a repair records only the end that it can prove.

**Cost.** A container that had lost nothing could stay closed, until [a later fix](bug-lossless-repair-needs-seals.md).

**Test.** `LostTailTest.offsetsOfLogChunksThatAreLostWithTheLastCheckpointRecordAreNotReused`.
