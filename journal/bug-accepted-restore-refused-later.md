# An accepted restore is refused after a later crash (open)

- **Found by** an independent model tester of the check of restored added buckets.
- **Symptom.** No node joins, although nothing has been restored since `accept-restore`.
- **Cause.** A restored bucket that does not answer during the acceptance is never recorded as accepted.
- **Tried.** A serving node recorded every restored bucket that it met. Another independent model tester showed that this also accepted a restore
  that no operator had accepted, and so hid a loss. It was undone. The acceptance would have to record which buckets it could not reach.
- **Test.** `BucketOwnershipTest.servingNodeAcceptsARestoredBucketThatWasDownAtItsStart`, an expected failure.
