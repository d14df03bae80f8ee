# A repeated range deletion stopped marking

- **Found by** an independent model tester, on real processes.
- **Symptom.** An application deleted the indexes from 0 to a cutoff above 4 million once a second. No later segment of the container was collected, and an erasure did not return.
- **Cause.** Each checkpoint deferred the whole range again, and each batch of marking started at the segment's first [pending deletion](../decisions/pending-deletions.md). It crossed the same tombstones, and never reached their end.
- **Fix.** The cursor of marking includes the attribute key, so a sweep crosses each row once. What a checkpoint defers before that key waits for the next sweep.
- **On real processes,** with 8 million attributes and overloaded cores, another segment's chunk remained for all 400 s of a run before. It was now collected after 200 s in one run, and remained at the end of another that observed only 180 s.
- **Cost.** While the application continues, each sweep still crosses the range's tombstones, until a merge drops them.
- **Test.** `AttributeLoadTest.markingEndsWhileALargeDeletionIsRepeated`.
