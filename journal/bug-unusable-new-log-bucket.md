# A new log bucket that the nodes cannot use stops the containers (open)

- **Found by** an independent model tester of the operator's tools, with a bucket that admitted the operator and denied the nodes.
- **Symptom.** `bucket add --log` succeeded, and the containers then stopped. `bucket retire` could not undo it. Granting access ended it without a loss.
- **Cause.** Every new epoch places its log in the active log buckets, whether or not its node has verified them. Only that bucket can then end the epoch.
- **Tried.** No fix. Renewals could wait for the verification, but a takeover would also need a placement that ignores the latest bucket record.
- **Test.** `BucketFaultTest.containerServesAfterTheAdditionOfALogBucketThatNoNodeCanUse`, an expected failure.
