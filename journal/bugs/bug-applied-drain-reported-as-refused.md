# A drain that had applied was reported as refused

- **Found by** an independent model tester of the clients.
- **Symptom.** The last destination failed during `node drain`. The call got `NODE_NOT_FOUND`, but the node stayed draining.
- **Cause.** One exception served for the check before the write and for the failure after it.
- **Fix.** The latter is `UNAVAILABLE`, whose outcome is unknown.
- **Test.** `CoordinatorTest.drainThatLosesItsDestinationIsNotReportedAsRefused`.
