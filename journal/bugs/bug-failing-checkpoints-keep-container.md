# A node that alone could not checkpoint kept its containers

- **Found by** an independent model tester of the core, who failed the pack uploads of one node.
- **Symptom.** Once its append budget was full, large appends stopped until the fault ended. The node looked idle, and received a further container.
- **Cause.** Only an operation that had reached the log counted as waiting.
- **Fix.** A checkpoint that has freed nothing for 5 s is overdue while under a quarter of the budget is free. After 6 s of that, its container moves to a node without an overdue checkpoint.
- **First attempt.** Reporting a pending commit failed on real processes: small appends still fitted, and each of their commits ended the wait.
- **Second attempt.** It counted as an ordinary stall. An independent model tester then failed the uploads of all nodes: two of three were excluded, and none was ready.
  The next owner's appends had proved nothing, since its budget was empty. So the wait has its own field in the heartbeat, and excludes nobody.
- **Third attempt.** On a saturated link to the store, that move made several nodes upload at once, and stalled other containers for 34 s. Starting the wait at any failed PUT
  did the same once 1% of the PUTs failed too. It now takes two failures of one chunk. With 10%, other containers still stalled for 5 and 16 s, instead of 0.8 s without the fix.
- **Left open by that fix.** Uploads that get 503 on one node alone count as a throttled store, so its container stays. An independent model tester saw appends wait for over 60 s.
- **Cost.** A faulty node keeps its other containers until they are overdue too. While no node can checkpoint, a busy container moves whenever it has filled a budget.
- **Tests.** `BackpressureTest.containerReportsAWaitWhileItsFailingCheckpointHoldsTheBudget`, `ProgressMeterTest.commitDoesNotEndTheWaitForAnOverdueCheckpoint`,
  and the two tests of overdue checkpoints in `ProgressPolicyTest`.

## Closed

[One rule for stalls](../decisions/stall-rule.md) replaced the moves for overdue checkpoints. `HealthScenarioTest.containerWhoseCheckpointsFailOnOneNodeMoves` includes 503.

The probes still miss a fault of one container's prefix. On real processes, one node's PUTs of one container's packs and tables failed. The container moved after 37 s, and its slowest append took 8.3 s, so no further rule was added.
