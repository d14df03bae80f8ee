# Small requests starved a large batch

- **Found by** the container simulation.
- **Symptom.** A batch that fitted only an empty append budget got `OVERLOADED` for as long as small requests overlapped. By reasoning, 16 MiB needs an effective
  budget below about 21 MiB for that, as at the limit of the compaction backlog.
- **Cause.** `MemoryAccount` has no queue, and admitted a request only if all of it fitted. An append stream also waited for room for the whole size of its
  previous request, while light tenants skipped that queue.
- **Fix.** Once a container's requests have not fitted for 5 s, a request is admitted whenever one byte would be, unless the container is stalled.
  A stream waits for at most a quarter of the budget.
- **Failed attempts.** The simulated client was first changed to resend without reopening its writers, which only hid the bug. That change is undone.
  Ignoring the size at once failed `BackpressureTest`: a container exceeded its share before it counted as stalled.
- **Rejected.** A reservation for a refused request needs timeouts, idles the budget until the client resends, and is taken by that client's own reopening.
- **Cost.** The budget, and a container's share of it, can be exceeded by one request, whose payload is already in memory. A [later fix](bug-stalled-large-request-exhausts-budget.md) keeps
  it from stopping the node's other containers.
- **Tests.** `AppendMemoryTest.overlappingSmallRequestsDoNotStarveABatchThatNeedsTheWholeBudget` and `onlyOneRequestExceedsTheLimitWhateverItsSize`,
  `AppendCreditsTest.lightTenantDoesNotBlockAStreamWhoseRequestsExceedTheBudget`, and the simulation's `WideBatchClient`.
