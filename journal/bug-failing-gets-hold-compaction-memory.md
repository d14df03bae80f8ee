# Failing GETs of one container hold the node's compaction memory (open)

- **Found by** an independent model tester of fencing, for the GETs of one earlier epoch. [The fix of that case](bug-prefix-outage-taken-for-damage.md) left this one.
- **Symptom.** While all GETs of one container fail, a healthy container on its node compacts nothing in 600 simulated seconds. It resumes when they succeed.
  The test uses a small budget; this case was not run on a real node. By the code, a growing backlog would then also slow the node's appends.
- **Cause.** `OwnerObjectStore.readChunk` takes the failing probe of the container's prefix for an outage, and retries it without a limit. Each waiting batch keeps its `BatchCharge`.
- **Tried.** No fix. One could limit the probe's attempts for compaction, and fail the batch with a retryable error.
- **Test.** `PersistentStoreFaultTest.failingGetsOfOneContainerStopNoCompactionOfAnother`, an expected failure.
