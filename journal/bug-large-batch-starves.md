# Small requests can starve a large batch (open)

- **Found by** the container simulation.
- **Symptom.** A batch that fits only an empty append budget gets `OVERLOADED` for as long as small requests overlap. By reasoning, 16 MiB needs an effective
  budget below about 21 MiB for that, as at the limit of the compaction backlog.
- **Cause.** `MemoryAccount` has no queue, and reserves nothing for a refused request.
- **Tried.** No fix yet. The simulated client was changed instead.
- **Test.** `AppendMemoryTest.overlappingSmallRequestsDoNotStarveABatchThatNeedsTheWholeBudget`, an expected failure.
