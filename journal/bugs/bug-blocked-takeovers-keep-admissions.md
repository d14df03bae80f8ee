# Takeovers that waited for one bucket blocked all others

**Found by** an independent model tester.

**Symptom.** With 256 containers and one failed chunk bucket, containers in the healthy bucket did not open.

**Cause.** The waiting takeovers kept every admission of the takeover budget.

**Fix.** A takeover whose blocking request has waited 1 s for an unreachable bucket is abandoned, which is as safe as a crash, and starts again when the bucket answers.
Log reads are not counted, since they may be those of a minority; a takeover that waits only for an inherited log keeps its admission.

**Failed attempt.** The first version also counted the recheck of a damaged log copy, and then waited forever for a lost log bucket. The container simulation found that.

**Cost.** The abandoned reads are repeated.

**Tests.** `BlockedContainerTest.bucketOutageStopsNoTakeoverOfAContainerInOtherBuckets` and `lostLogBucketSuspendsNoTakeover`.
