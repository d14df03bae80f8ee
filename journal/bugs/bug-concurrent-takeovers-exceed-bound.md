# Many takeovers on one node exceed the bound of one (open)

- **Found by** a model's review of the documents, and reproduced in a simulated test.
- **Symptom.** One node took 130 round trips to open 320 containers. The [bound](../../docs/takeover.md#bound) of one takeover is 33, which excludes waits.
- **Cause.** The connections, not the admission. Each takeover without a hint sends 185 requests, of which 135 read journal and log slots, many of them to detect a loss. The 59,000 requests
  need 125 round trips on 472 connections, and 131 were measured.
- **No fix fits.** 33 round trips would allow 48 requests for each takeover, or need about 1,800 connections. With an exact hint and nine live log chunks, a takeover and its first append still take 113 requests:
  63 reads of log slots, of which about 44 probe above the end, 22 of journal slots and 9 of progress markers. Only dropping those probes would suffice, and they detect losses while the witness is unavailable.
- **The admission is not the limit.** A takeover already gives it up while it waits for the leases. 640 simulated takeovers with hints took 6.3 s at 12,500 requests a second, which is about the limit of the connections.
- **Under load**, the containers that already served took most of the requests. [That is reduced](../decisions/many-takeovers.md), and the probes remain.
  A node that inherits 2,048 busy containers takes 50 to 65 s on four cores, of which these requests need 30 to 40 s. The simulation has their count, but not the CPU time of the catch-up.
- **A lost zone does not cause it.** Placement spreads the containers over all survivors: 9 on each with 1,024 containers on 60 nodes.
- **Test.** `MassTakeoverTest.concurrentTakeoversStayWithinTheBoundOfOne`, an expected failure.
