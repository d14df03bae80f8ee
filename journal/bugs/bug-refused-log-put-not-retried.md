# One refused log PUT stopped appends while another bucket was down

**Found by** an independent model tester of fencing.

**Symptom.** With one of three log buckets down, one 403 from another stopped all acknowledgements of the container.

**Cause.** The log neither repeated the refused copy nor failed the epoch, so the slot waited for the bucket that was down.

**Fix.** A refused copy is repeated every 200 ms until the slot has committed. Refusals by two buckets at once still end the epoch.

**Failed attempt.** Retries first ended at two copies. Another independent model tester then stalled the slot while the journal's bucket was down.

**Cost.** Five PUTs per second for each such slot.

**Test.** `LogLossTest.refusedCopyIsRetriedWhileAnotherBucketIsDown`.
