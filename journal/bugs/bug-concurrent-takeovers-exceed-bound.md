# Many takeovers on one node exceed the bound of one (open)

- **Found by** a model's review of the documents, and reproduced in a simulated test.
- **Symptom.** One node took 130 round trips to open 320 containers. The [bound](../../docs/takeover.md#bound) of one takeover is 33, which excludes waits.
- **Cause.** The connections, not the admission. Each takeover without a hint sends 185 requests, of which 135 read journal and log slots, many of them to detect a loss. The 59,000 requests
  need 125 round trips on 472 connections, and 131 were measured.
- **No fix was tried.** 33 round trips would allow 48 requests for each takeover, which is below the reads that the detection of losses needs.
- **A lost zone does not cause it.** Placement spreads the containers over all survivors: 9 on each with 1,024 containers on 60 nodes.
- **Test.** `MassTakeoverTest.concurrentTakeoversStayWithinTheBoundOfOne`, an expected failure.
