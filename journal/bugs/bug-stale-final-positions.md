# A cold backup served without acceptance after a crash

- **Found by** an independent model tester of the operator's tools.
- **Symptom:** ZooKeeper stopped during a restart, the owner acknowledged appends and crashed, and a backup from before the restart reused their offsets.
- **Cause:** the final positions of a graceful stop stayed in the assignment until the next owner's report was stored.
- **Fix:** a stopping member marks itself with its positions. A copy is refused while a live member lacks that mark, and the controller clears the final flags when such a member fails. Clearing them at each assignment was rejected: a staggered shutdown assigns containers that nobody opens.
- **Cost:** none.
- **Test:** `StoreIdentityTest.coldBackupWaitsForAcceptanceAfterACrashBeforeAnyNewEpochWasReported`, `ControllerTest.finalPositionsOutlastOnlyAMemberThatHasRecordedItsStop`.
