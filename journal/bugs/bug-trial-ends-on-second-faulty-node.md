# A container whose trial move reaches a second faulty node stays there

- **Found by** an independent model tester of the core.
- **Symptom.** Two of five nodes dropped large packets to the store. A container moved from one to the other, and its appends waited until the fault ended.
- **Cause.** `ProgressPolicy` takes stalls on two owners as proof that the container is the cause, and moves it no further.
- **Not built.** Further trials would also keep moving a container that no node can serve, which `containerThatStallsEverywhereMovesOnceAndExcludesNobody` forbids.
  Preferring a destination that commits appends would cover the tester's case only.
- **Fix.** The [store probe](../decisions/active-probes.md) of both nodes fails, so both are excluded, whatever the trial shows. A fault of single keys on two nodes would still leave the container on the second.
- **Tests.** `HealthScenarioTest.twoNodesWhoseLargeUploadsFailLoseTheirContainers`, and `ProgressPolicyTest.containerThatStallsOnTwoMembersReachesAThird`, which now has
  failing probes. Without them its input equalled that of the test above, so no controller could pass both.
