# Administrative calls stayed on the node without ZooKeeper

Found by an independent model tester. `cluster status` took up to 60 s, although the other of two nodes could answer at once.

**Cause.** The first watch with an update became the destination of such calls, even if the update was stale.

**Fix.** A current update replaces a stale destination.

**Test.** `FailoverScenarioTest.administrativeCallsAvoidTheNodeWithoutZooKeeper`.
