# `repair --object` did not fence the running owner

Found by an independent model tester of the operator's tools.
With the key of the next epoch record, the owner went on acknowledging appends that the repaired epoch lacked. The report said "0 bytes lost".

**Cause.** The repair sealed only the epoch of the reported record, which nobody had claimed, and read the previous log unfenced.

**Fix.** Unless a slot proves the claim, `JournalSalvage` first seals the previous journal and log, and occupies the key against contenders. A reported log slot is sealed too. An owner that writes during the wait refutes the report.

**Cost.** A repair with a reported free key waits 17 s.

**Test.** `ReportedKeyRepairTest`, `model/repair.pml`, and the mutant `repair-skips-previous-owner`. A mutant without the first of the two checks for a contender survived, since the seal of journal slot 1 also stops it.
