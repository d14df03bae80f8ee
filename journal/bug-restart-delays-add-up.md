# Nodes that pause during their restart delay each other (open)

- **Found by** the [independent check](independent-check.md), seed 33011, with calls of 32 s.
- **Symptom.** All nodes crash. In the simulation, each one that restarts and then pauses delays the next by 12 s, and three make a call take 40 s.
- **Cause.** `JoinVerification` waits about 7 s for the paused node's session to expire. Only then does `StreamMonitor` start its own 5 s for that
  node's first heartbeat. The slow calls that a model tester saw after successive crashes were not traced.
- **Tried.** No fix. The second wait could end with the session. The first keeps a node on a copy of the store from founding the cluster.
- **Test.** `FailoverScenarioTest.callIsServedWithinTheBoundAlthoughRestartedNodesPause`, an expected failure.
