# A takeover without a hint made too many journal probes

**Found by** the container simulation (`TakeoverIsBounded`, 1 of 2,000 seeds). A small budget ran three takeovers without hints one after
another, on 12 connections, and the last ended after 3.011 s. The bound is 3 s.

**Cause.** Each probed 129 journal slots, all in one bucket, which took a third of its time.

**Fix.** The stride is 32 for the first 512 slots, and 96 above: 54 probes, in as many rounds, on servers too. With three log buckets the slowest
takeover of about 1,800 seeds fell from 2.67 s to 2.21 s. The rounds for fences and progress records have since raised it to 2.85 s.

**Cost.** The second round of a journal above 512 records reads up to 64 more slots.

**Regression.** Above those slots, a probe was certain to hit the survivors of an unreported [lost run](bug-lost-run-of-slots.md) only if they were 96, where 32 had sufficed.
An independent model tester showed this with 96 lost records and lost progress markers. Undoing the fix failed 4 of 2,000 seeds, the first with a takeover of 3.1 s.
The second round now continues the stride of 32 for 512 slots above the end that the first has found, with up to 11 more GETs. Only a run of over 512 records, lost with its markers, needs 96 survivors.

**Failed attempt.** c4a97b15 probed only up to `journalRecordsPerEpoch`. That changed the simulation and no server, so it was reverted.

**Rejected.** Exponential probes add a round and miss far more lost runs. The budgets of the slow runs cannot admit two takeovers at once.

**Test.** `LifecycleTest.takeoverWithoutHintProbesDistantJournalSlotsSparsely`, `LostTailTest.takeoverRecoversThirtyTwoRecordsAboveALostRunWithoutProgressMarkers`.
