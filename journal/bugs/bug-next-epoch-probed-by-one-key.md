# One key decided whether an epoch was the latest

**Found by** a model's review. An independent model tester reproduced it.

**Symptom.** A fenced owner served a stale read after the loss of the next epoch's record, or two wrong 404s for it. Takeovers, the supervisor
and `repair` took a superseded epoch for the latest after one wrong 404.

**Cause.** `ContainerStore.isSuperseded` sent one GET, and the read probe two, for the same key.

**Fix.** Both read the record twice, and the next epoch's journal slot 1. That slot is permanent, and exists before the epoch serves or is
passed. A store that denies both objects in all three responses is indistinguishable from one without a successor.

**Cost.** Three GETs instead of two for a read probe, in parallel, and instead of one elsewhere, in sequence.

**Tests.** `ReadConfirmationTest.lossOfTheNextEpochRecordPermitsNoStaleRead` and `epochIsSupersededInSpiteOfOneWrongAbsenceOrOneLostObject`,
and the mutants `probe-trusts-one-404` and `probe-omits-first-slot`.
