# An accepted restore was refused after a later crash

- **Found by** an independent model tester of the owner records.
- **Symptom:** no node joined, although nothing had been restored since `accept-restore`.
- **Cause:** an added bucket that was down during the acceptance kept its old creation times in its owner record.
- **Fix:** each node that has joined records them once the bucket answers.
- **Cost:** a few GETs for each added bucket at a start.
- **Test:** `BucketOwnershipTest.servingNodeAcceptsARestoredBucketThatWasDownAtItsStart`.
