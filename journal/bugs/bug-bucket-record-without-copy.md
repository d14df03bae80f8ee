# A repeated command omitted the bucket record's copy

- **Found by** an independent model tester of the operator's tools.
- **Symptom:** after an interrupted and repeated `bucket add` or `format`, the loss of one object stopped all containers.
- **Cause:** a change without effect returned before the copy was written.
- **Fix:** it now creates the copy.
- **Cost:** two PUTs for each repetition.
- **Test:** `BucketEditorTest.repeatedChangeCreatesTheMissingCopyOfItsRecord`.
