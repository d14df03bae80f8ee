# A node that was failed over stayed ready

Found by an independent model tester. An idle node without ZooKeeper and peers answered 200 on `/readyz`, and exported containers that other nodes owned.

**Cause.** Readiness uses the last assignment, however old, and an owner without requests never meets its fence.

**Fix.** While its view is stale, a node queries each container every 5 s. A fenced one terminates, and counts as stalled after 6 s. Answering 503 for every stale view would take all nodes out of a load balancer in an outage of ZooKeeper, during which they keep serving. A timer is needed because nothing else reaches this node.

**Cost.** One confirmation for each container every 5 s while ZooKeeper is down. A failed node without any container still stays ready.

**Test.** `FailoverScenarioTest.idleNodeThatWasFailedOverWithoutItsKnowledgeIsNotReady`.
