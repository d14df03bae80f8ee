# A renewal away from a failing bucket could block all requests

- **Found by** a model's rerun of an independent model tester's script for [the stalled renewal](bug-stalled-renewal.md). It then failed in 2 of 4 runs.
- **Symptom.** With three healthy log buckets, a chunk bucket answered PUTs with 500. One of 32 containers answered nothing for the whole outage.
- **Cause.** For about a second such a bucket is slow but not yet unreachable, and owners start to leave it. The first fix waited for the journal record in flight, and then queued
  all requests. Another record can start before the journal stops, for example to confirm a log slot whose third copy is late. The epoch cannot end until that record commits.
- **Fix.** If the journal's bucket is unreachable while a renewal waits for the epoch's last slots, the owner resumes the epoch, and renews it once the bucket answers.
  It has granted nothing by then, so no rule of the handoff changes. A renewal now refuses its open chunk only when the epoch has stopped, since the cached rows contain those operations.
- **Rejected.** Stopping the journal together with the requests: a log slot in flight may need a record to commit.
- **Cost.** Requests still wait for up to about 2 s, until the bucket is unreachable.
- **A full journal.** Its renewal was first not abandoned, since that epoch has few slots left. But an outage of their bucket uses none of them, so the same rule now applies.
- **Test.** `BlockedContainerTest.ownerServesIfItsJournalBucketFailsAfterItsRenewalHasStoppedTheEpoch`.
  It catches the mutant `resume-after-refused-chunk`. `model/handoff.pml` permits the resumption, and `UNSAFE_RESUME_AFTER_TIMEOUT` shows that it must precede the grant.
