# `container collect` succeeded while a log bucket kept deleted bytes

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** With one of three log buckets down, the command printed "Collected", although that bucket still held a deleted segment's payload.
- **Cause.** A requested collection skips the marks in an unreachable log bucket, so that they cannot block the others, and did not report them.
- **Fix.** It still deletes everything else first, and then answers with a retryable error that names a remaining key.
- **Cost.** As for a chunk bucket, the command repeats the request until the bucket returns or is retired.
- **Test.** `CollectionTest.requestedCollectionFailsWhileALogBucketKeepsDeletedBytes`.

## The wait was silent

The client repeats a retryable error for up to an hour, and printed nothing. Failing at once was rejected, since a short outage would then fail a
collection of all containers. Nodes now report their unreachable buckets, and `collect` and `compact` print them every 5 s
(`BucketEndToEndTest.collectionNamesTheUnreachableBucketForWhichItWaits`).

## The waiting containers kept the others from starting

`--all` ran 16 containers at a time, in order. Each report of an unreachable bucket now admits 16 more, and the results are printed as they end
(`ContainerSelectionTest.tasksThatWaitForABucketDoNotPreventTheOthers`). Starting all at once would make every container of a healthy cluster compact together.
