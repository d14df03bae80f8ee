# A damaged pause record stopped retention while its status was active

**Found by** an independent model tester of retention, as a lead from the code. With a corrupt latest pause record nothing was
truncated, but `gc status` showed `active` and no alert fired.

**Cause.** The record may hold a pause, so an owner truncates nothing until it can read it. The status knew only of the pause in
ZooKeeper and of the clocks.

**Fix.** An owner that has found the record damaged reports `retention_paused`, and reads it in each pass until it is intact or replaced.

**Cost.** None while the record is intact.

**Test.** `PausedRetentionTest.corruptPauseRecordIsReportedAsPause`.
