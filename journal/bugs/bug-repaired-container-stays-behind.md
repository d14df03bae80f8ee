# A repaired container did not open

**Found by** an independent model tester of [the check of evidence below later epochs](bug-evidence-below-later-epoch.md), which had caused it.

**Symptom.** After a successful repair of a corrupt log header, or of the record of the last checkpoint, every request failed with `the bucket is behind`.

**Cause.** The repair recorded too low a log end. It stopped counting at a lost slot that it had reported, and it could not count the slots that a lost checkpoint had collected.

**Fix.** The end follows the last replayed chunk. The case of the checkpoint was [fixed later](bug-lossless-repair-needs-seals.md).

**Cost.** None.

**Tests.** `LostTailTest.repairOfAPipelinedChunkSatisfiesTheEvidence`.
