# One 404 ended the search for the last numbered record

- **Found by** an independent model reviewer.
- **Symptom:** by reasoning, a node could start without the retention pause.
- **Cause:** `NumberedRecords.findLatestNumber` trusted each response.
- **Fix:** it reads the first absent number again, and the next one.
- **Cost:** two GETs for each search.
- **Test:** `BucketEditorTest.noSingleWrong404HidesTheLastNumberedRecord`.
