# Containers that cannot checkpoint filled the append budget

- **Found by** an independent model tester of the core.
- **Symptom.** With three log buckets, an outage of one chunk bucket stopped the appends of containers that did not use it.
- **Cause.** The containers whose journal was in that bucket still committed, and each commit released a few bytes. So `MemoryAccount` never took them for
  stalled, and their logs filled the node's budget.
- **Fix.** A container is also stalled while the bucket of its journal is unreachable and is not that of its log, or once its checkpoints have freed nothing for 5 s
  while less than a quarter of the budget is free.
- **First attempt.** Without that last condition, an independent model tester saw slow checkpoints stall a busy container for 13 s beside free memory (`slowCheckpointRefusesNoAppendWhileTheBudgetHasRoom`).
- **Cost.** Such a container is refused once it holds a quarter of the free memory, so it buffers less during an outage, or on a store that slow.
- **Left open by that fix.** Two or more containers can fill the budget before they count as stalled, if their checkpoints fail in reachable buckets.
  A share of the free memory for every container would turn ordinary backpressure into refusals. Reserving the overdraft would not help, since the node stops
  reading append streams at the capacity. Reading on once containers count as stalled would make clients resend on a store that is only slow.
  Running checkpoints would have to drop their bytes and read them back. None of these was built.
- **Tests.** In `BackpressureTest`: `containersThatCommitButCannotCheckpointLeaveMemoryForOthers`, `containerIsStalledAsSoonAsItsJournalBucketIsUnreachable`,
  and `containersThatFillTheBudgetBeforeTheyCountAsStalledLeaveMemoryForOthers`.

## Closed

[Eviction](../decisions/evictable-log.md) replaced the rules above, and the expected failure is an ordinary test.
