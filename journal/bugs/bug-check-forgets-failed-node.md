# `cluster check` forgot a failed node

Found by an independent model tester. With one of three nodes failed, a node that had restarted since then answered `Safe to stop`.

**Cause.** A failed node leaves the assignment with its session, and only the processes that saw that remembered it. A rolling restart thus erased every earlier failure.

**Fix.** The controller records departed nodes in the assignment, with its wall-clock time, for a day or until the id returns. A monotonic time would restart with each controller, so an id that never returns could block checks for good.

**Cost.** About 50 bytes in each delta for each departed node, for at most 400. A controller of format 8 records none.

**Test.** `FailoverScenarioTest.failedNodeIsListedByNodesThatRestartedAfterItsSessionExpired`.
