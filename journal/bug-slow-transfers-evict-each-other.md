# Transfers on a saturated link evict each other (open)

- **Found by** an independent model tester of the clients.
- **Symptom.** Over a shared link of 100 Mbit/s, none of 40 concurrent appends of 16 MiB is acknowledged in 120 s, and a third to a half of
  11,000 concurrent reads time out.
- **Cause.** `EvictingBudget` takes a holder for stalled if it transfers under 1/32 of its size in the stall timeout. It evicts the largest,
  which is nearest to completion, and that client starts again.
- **Tried.** No fix yet. Later requests must wait for memory instead of evicting, while a client that sends single bytes must still lose it.
- **Test.** `EvictingBudgetTest.uploadsThatShareASaturatedLinkAreNotEvicted`, an expected failure.
