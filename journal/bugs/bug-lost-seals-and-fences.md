# A fenced owner acknowledges after the loss of its seals and fences

**Found by** the developers, in `model/seal_overwrite.pml` (`UNSAFE_TWO_FENCES_LOST`).

**Symptom.** While an owner is paused, a successor takes over, and the store loses the only log seal and both fences, or the seal and the fence in each of
two log buckets. The owner resumes, and acknowledges an append that its successor lacks.

**Cause.** A commit learns of a takeover only from these objects.

**Proof that no rule removes it.** A commit reads a finite set of keys. Let the store lose each of them that the takeover has written. Every response then equals that of a
history without a takeover, in which the owner must acknowledge. Only a witness outside the store, or a lease and thus a clock, separates the two.

**Rejected.** A read of the next epoch's record raises the number of losses by one. It makes each commit depend on one more bucket, whose outage three log buckets must survive.

**Fix.** A contender revokes the epoch in [the witness](../decisions/witness.md), whose conditional write every commit needs, with one log copy or three.

**Test.** `SealOverwriteTest.fencedOwnerAcknowledgesNothingAfterTheLossOfAllLogSealsAndFences`, `WitnessScenarioTest`.
