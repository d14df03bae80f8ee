# `repair` leaked log copies

Found by an independent model tester of the operator's tools.
With three log buckets, `fsck` reported leaked objects after a repair.

**Cause.** The repair marked only the copy that it had read.

**Fix.** It marks every copy of each slot that it replaces.

**Cost.** None.

**Test.** `LogCopyRepairTest.repairMarksEveryCopyOfTheInheritedLog`.
