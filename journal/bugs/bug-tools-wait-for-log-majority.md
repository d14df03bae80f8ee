# `export` and `backup prune` took 100 s to fail without two of three log buckets

- **Found by** an independent model tester of the operator's tools.
- **Symptom:** with 404 or 500 from both buckets, `export` ended after 100 s with the exit code of corruption. A prune waited as long.
- **Cause:** every round of the search for the log's end ran through the retries and rereads, although the command had already found both buckets unusable.
- **Fix:** if a log bucket is unusable, these commands read the container's placement first, and fail with the buckets' indexes if it lacks a majority. A prune then takes the holds for unknown, as before.
- **Result:** both end after 13 s, of which 10 s are the verification of the buckets (single runs with one container, on a loaded machine).
- **Test:** `BucketEndToEndTest.exportNamesTheUnusableMajorityOfTheLogBuckets`.
