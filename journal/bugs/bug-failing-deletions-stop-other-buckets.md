# Retryable deletion failures in one bucket stopped the collection of the others

- **Found by** an independent model tester of the core.
- **Symptom.** While one chunk bucket answered 500 to deletions, the chunks of deleted segments stayed in the healthy one too.
- **Cause.** The cursor of the marks in the tables passes only refusals, so that bucket's rows soon filled every batch.
- **Fix.** The buckets that confirmed none of a batch's rows get at most half of the next batch. Which chunks may be deleted is unchanged.
- **Cost.** During the fault, each batch scans that bucket's rows.
- **Test.** `CollectionTest.failingDeletionsInOneBucketDoNotStopTheCollectionOfAnother`.
