# A 403 from the only log bucket discards the owner's copy of the log (open)

- **Found by** the model that fixed [the renewal after the loss of a log bucket](bug-renewal-discards-lost-log.md). Reproduced in a simulated test.
- **Symptom:** the only log bucket loses its objects, and answers a log PUT with 403. The acknowledged appends since the last checkpoint are lost, although a running owner had them.
  Step 1 of [the procedure for that loss](../docs/buckets.md#loss-of-the-only-log-bucket) can cause this 403.
- **Cause:** a rejected log PUT terminates the container at once, which releases the live log in its memory.
- **Fix:** none was tried. The owner would have to checkpoint its committed log before it terminates.
- **Test:** `LogCopyDamageTest.ownerKeepsItsLogIfItsLostLogBucketRejectsAPut` is an expected failure. Its assertion holds with a transient error instead of the 403,
  or if no append follows the denial.
