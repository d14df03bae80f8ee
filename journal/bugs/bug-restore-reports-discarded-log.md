# The log that a restore had discarded was reported as lost

**Found by** an independent model tester of [the proofs of a loss](bug-lost-run-of-slots.md), which had caused it.

**Symptom.** After `accept-restore` with a newer copy of the log bucket, the collector quarantined the discarded slots, `fsck` exited with 7, and `repair` sealed every segment.

**Cause.** Only whole skipped epochs recorded the acceptance. The later slots of the restored epoch itself counted as proofs.

**Fix.** An accepted restore always skips an epoch, and no slot of the epoch before a skipped one is a proof.

**Cost.** One more epoch record for each container and restore.

**Test.** `RestoreTest.acceptedRestoreDiscardsTheLaterSlotsOfTheRestoredEpoch`.
