# After one wrong 404, a copy passed for the original

- **Found by** an independent model reviewer.
- **Symptom:** a test node on a copy served, and deleted chunks in the original's added bucket.
- **Cause:** any difference between two reads of the markers counted as a store without `Last-Modified`.
- **Fix:** every time must differ, and the marker `cluster` must be present. Owner records exclude that copy independently.
- **Cost:** none.
- **Test:** `BucketOwnershipTest.noSingleWrong404MakesACopyPassForTheOriginal`.
