# A takeover probed journal slots that its limit excludes

**Found by** the container simulation (`TakeoverIsBounded`, 1 of 2,000 seeds). A small budget ran three takeovers without hints one after
another, on 12 connections, and the last ended after 3.011 s. The bound is 3 s.

**Cause.** Each probed 129 slots of a journal of 4,096, which took a third of its time, although the epochs were renewed much earlier.

**Fix.** The first round covers `journalRecordsPerEpoch` and the margin for a renewal. A longer journal is still found, in more rounds.
A server's limit is the maximum, so its takeovers are unchanged, and the simulation no longer runs a first round of that size.

**Rejected.** Admitting two takeovers at once: the budgets of the slow runs hold only one.

**Test.** `LifecycleTest.takeoverWithoutHintProbesOnlyTheJournalLengthThatItsLimitPermits`.
