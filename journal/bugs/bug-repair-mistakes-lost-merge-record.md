# `repair` sealed segments after the loss of a record that published a merge

**Found by** the repair simulation.

**Symptom.** One journal record was lost, which should cost nothing. The repair reported intact segments as uncertain, and sealed them.

**Cause.** The record had published a table merge whose inputs were collected. The repair inferred such a merge only from a stored output,
but later merges had consumed them all. The record had also abandoned an unused output key, which then looked like a lost chunk.

**Fix.** An output that a surviving merge consumed counts as evidence too. A merge abandons its unused keys in an earlier record.

**Cost.** One more journal record for a merge with unused keys. Records that earlier versions wrote can still cause the needless seals.

**Test.** `RepairSimulationTest.losesOnlyWhatTheDamagedObjectHeld`, whose seed 1 failed.
