# `DATA_CORRUPTED` outlasted a repair or a restore

- **Found by** an independent model tester of the operator's tools. A model's review had noted that the simulation could not detect it.
- **Symptom.** For about 2 s after `repair` had succeeded, reads and audits failed with `DATA_CORRUPTED`, which clients do not retry.
- **Cause.** A `DAMAGED` container answered with the failure of its previous takeover. The simulation accepted any earlier fault as the explanation.
- **Fix.** A request that would get a permanent error waits for a takeover that starts after it, and gets that one's result. Retryable errors and handoffs do not wait.
  A takeover that follows a prefetch does not count, since it [reuses earlier reads](bug-claim-reuses-failed-prefetch.md). The simulation found that.
- **Rejected.** A wait in `repair` would not cover an object that an operator puts back.
- **Cost.** A request to a container with lasting damage fails after 1 to 4 s if the object is corrupt, and after 4 to 12 s if it is lost, instead of at once.
  A listing at first [held the charge of its whole page meanwhile](bug-damaged-container-holds-calls-budget.md).
- **Tests.** `DamagedObjectTest.requestsDirectlyAfterARestoreSucceed`. `DamageIsContained` now requires that the node has not run undisturbed between the fault
  and a request that gets a permanent error, which 9 of 60 seeds violated. For a retryable error it permits 10 s. A first limit of 5 s failed in 4 of 400 seeds;
  the traced one waited for a bucket, which now counts as a disturbance.
