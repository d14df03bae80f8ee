# Many takeovers on one node exceed the bound of one (open)

- **Found by** a model's review of the documents, and reproduced in a simulated test.
- **Symptom.** One node took 130 round trips to open 320 containers. The [bound](../docs/takeover.md#bound) of one takeover is 33, which excludes waits.
- **Cause.** `TakeoverBudget` admits a fixed number of takeovers at a time, and the others wait.
- **No fix was tried.** With bounded memory and connections, the total time must grow with the number of containers. Admitting more would only raise that number.
- **Test.** `MassTakeoverTest.concurrentTakeoversStayWithinTheBoundOfOne`, an expected failure.
