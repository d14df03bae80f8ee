# A node that only its clients cannot reach keeps its containers (open)

- **Introduced by** the [active probes](active-probes.md), which replaced the trial move of a container whose steady appends had stopped.
- **Symptom.** A client that has no calls forwarded stalls until an operator drains the node. Before, its container moved within 5 s. The Java client is not affected.
- **Cause.** The probes and heartbeats use the peers' path, which works.
- **Not built.** A probe of the client address by peers would find a wrong `advertise`, but no fault between the clients and the node.
- **Tests.** In `ProgressPolicyTest`, the expected failures `memberWhoseAppendsStopLosesItsContainersWithoutReport` and `moveThatStopsAppendsIsUndone`.
  `FailoverScenarioTest.appendsToAnUnreachableOwnerAreForwardedWithinSixSeconds` has the same faults with the Java client.
