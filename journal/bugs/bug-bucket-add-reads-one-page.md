# `bucket add` read one page of a listing

- **Found by** an independent model tester.
- **Symptom:** an empty first page passed for an empty bucket.
- **Cause:** the continuation token was ignored.
- **Fix:** every page is read.
- **Cost:** none.
- **Test:** `BucketEditorTest.objectOnALaterPageOfTheListingMakesABucketNonEmpty`.
