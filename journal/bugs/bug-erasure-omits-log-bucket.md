# An erasure succeeded while a log bucket kept the bytes (fixed)

- **Found by** an independent model tester, who read the scrub and aimed an outage at it on real processes.
- **Symptom.** `segment erase` exited with 0, and a late third copy of a log chunk still held the erased bytes. Its bucket was down during the erasure.
- **Cause.** An audit lists an unreachable log bucket as empty. The scrub failed only if that bucket had marks, and its repetition then skipped the audit, whose token was saved as completed.
- **Options.** Making every requested audit wait for the bucket would keep `container audit` from ending while a log bucket is lost for good. A flag on the saved request would change the stored format.
  So each attempt of a scrub now lists the log buckets itself, and fails if one is unreachable. That costs a second listing of their keys, which are mostly the seals and fences of all epochs.
- **Wrong guess.** `verifyNoMarkSkipped` was meant to cover this case, but an orphan has no mark. The model had no buckets.
- **Tests.** `ErasureTest.scrubFailsUntilItHasListedEveryLogBucket`, which failed before; `MUTANT_SCRUB_OMITS_LOG_BUCKET` in `erasure.pml`, and its patch.
