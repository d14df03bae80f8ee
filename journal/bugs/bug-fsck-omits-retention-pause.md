# `fsck` passed a store on which no node starts

Found by an independent model tester of the operator's tools.
With a corrupt latest retention pause record, every node exited, while `fsck` and `repair` found nothing.

**Cause.** Both checked only the containers.

**Fix.** `fsck` verifies the latest record. `repair` appends a pause after a damaged one, since truncation is irreversible. Damaged ensemble and owner records stop no node, and are not checked.

**Cost.** About 5 GETs for each run.

**Test.** `RepairEndToEndTest.replacesACorruptRetentionPauseWithAPause`.
