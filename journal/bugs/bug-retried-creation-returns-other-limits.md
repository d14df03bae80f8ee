# A retried creation returned limits that its segment did not have

- **Found by** an independent model tester.
- **How it showed.** The reply was lost, and the defaults changed before the retry.
- **Cause.** The response was built from the request.
- **Fix.** A retry reads the policy from the row. Returning the whole current state failed the simulation, which requires an empty segment.
- **Test.** `SegmentImportTest.retriedCreationReturnsTheLimitsOfItsSegmentAfterTheDefaultsHaveChanged`.
- **Cost.** One query for a retry.
