# Rule loads of one container stopped the appends of the others

Found by a model that reviewed the [heap limits](../decisions/heap-inventory.md). While the table GETs of one container hung, five `ListRules` there
blocked a `CreateSegment` in another container, and the appends behind it.

**Cause.** A load holds up to 5 MB of the node's 24 MB across store reads.

**Fix.** A load that waits for the budget reads its blocks meanwhile, one at a time and without retaining them. Once it has read all, it may use a
reserve for one load. One load for each container alone would have failed with four affected containers.

**Test.** `TableOutageIsolationTest.ruleLoadDoesNotWaitForOtherContainers`.

**Cost.** 5 MB of heap, and further GETs while the budget is full. A load whose tables become unavailable after its probe can still hold the reserve.
