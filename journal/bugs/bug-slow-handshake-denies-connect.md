# `connect` reported a denial although a slow node accepted the token

- **Found by** an independent model tester of the clients, during a token rotation with a round trip of 500 ms.
- **Symptom.** `connect` failed with `ACCESS_DENIED` long before its timeout.
- **Cause.** The first timeout of a watch, which includes the handshakes, counted as a failure of that bootstrap node.
- **Fix.** Only a failed call counts, also for a connected client.
- **Cost.** With a silent bootstrap node, a denial takes the connect timeout. A paused node may accept the token, so subscriptions stay open until it resumes or dies.
- **Test.** `OwnerPathTest.connectWaitsForSilentBootstrapNodeAlthoughAnotherDeniesAccess`.
