# A node that alone could not checkpoint kept its containers

- **Found by** an independent model tester of the core, who failed the pack uploads of one node.
- **Symptom.** Once its append budget was full, large appends stopped until the fault ended. The node looked idle, and received a further container.
- **Cause.** Only an operation that had reached the log counted as waiting.
- **Fix.** A checkpoint that has freed nothing for 5 s counts as a wait while under a quarter of the budget is free, so the container gets its trial move.
- **First attempt.** Reporting a pending commit failed on real processes: small appends still fitted, and each of their commits ended the wait.
- **Cost.** If only one node is loaded, a store that delays every checkpoint for 11 s now causes a trial move, and can exclude that node.
- **Tests.** `BackpressureTest.containerReportsAWaitWhileItsFailingCheckpointHoldsTheBudget`, and `ProgressMeterTest.commitDoesNotEndTheWaitForAnOverdueCheckpoint`.
