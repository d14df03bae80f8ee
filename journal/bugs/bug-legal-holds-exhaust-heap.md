# Holds within their limit exhausted the heap

Found by an independent model tester.
A node with 256 containers and holds on 4,000 prefixes ran out of heap, and again after its restart.

**Cause.** Retention kept the decoded rules of each container outside every budget. A waiting command also pinned them, for a charge of 18 KiB, and each listing decoded a copy.

**Fix.** `NodeRuleCache` holds all decoded rules within the share of rows, and shares prefix rules among containers: a set of 4,096 then takes 49 KB. Nothing retains a set while it waits. Commands fetch it when they are next, and retention only when it has a candidate. Loads wait for a budget.

**Test.** `LimitHeapTest.rulesOfAllContainersFitTheShareOfRowsWhileCommandsWait`, `HoldTest.reloadedRulesIncludeUncommittedChanges`.

The first version had a bug that seeds 49 and 91 of the container simulation found. Only row loads read the counters, so an epoch that began with a change of rules
could lower the commit time, and no later checkpoint of that log succeeded. The load of the rules now reads them too
(`HoldTest.commitTimeDoesNotDecreaseIfAnEpochStartsWithAChangeOfRules`).

**Cost.** On a miss, the rules load after the rows of a command instead of beside them. About five full sets load at once. Beyond 24 MB of sets, they are read again.
