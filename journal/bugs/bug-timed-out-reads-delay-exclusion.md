# A node whose chunk GETs alone time out is excluded late

- **Found by** an independent model tester of the core, who dropped large packets from the chunk bucket to one node.
- **Symptom.** Its reads waited for 95 s, and without a bound while one of three log buckets was down.
- **Cause.** The outage of any bucket discarded the evidence of [failed reads](bug-node-with-wrong-reads-keeps-container.md). And a comparison takes six failed reads in sequence, here of 10 s each.
- **Fix.** Only an outage of the chunk's own bucket discards it. This has no known cost.
- **The delay stayed open at first.** Fewer rounds excluded healthy nodes earlier, and concurrent ones would not tell an intermittent fault of all nodes apart.
- **Second fix.** A read that is still pending 1 s after the peer's has succeeded counts as failed in that round, and stays pending for the next. The rounds are as many as before.
  If large packets are dropped, the [store probe](../decisions/active-probes.md) fails as well.
- **Tests.** `StoreMonitorTest.outageOfAnotherBucketDoesNotExplainAFailedRead` and `FailoverScenarioTest.ownerWhoseReadsAloneTimeOutLosesItsContainerWithinTheBound`.
