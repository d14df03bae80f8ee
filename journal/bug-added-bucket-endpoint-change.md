# An added bucket's endpoint could not change

- **Found by** an independent model tester of the operator's tools.
- **Symptom:** its server returned intact at another address, and `bucket relocate --take-over` demanded a copy of the whole store.
- **Cause:** the command allowed another URI only in an unaccepted copy.
- **Fix:** `--take-over` allows it if the previous URI is unusable, the new one has the name and creation times in its owner record, and no node refuses a request for the store.
- **Cost:** an outdated disk snapshot passes these checks, as it does [at the original's URI](bug-snapshot-at-original-endpoint.md).
- **Test:** `BucketEditorTest.takeOverRecordsANewEndpointOfTheSameBucketIfThePreviousOneIsGone` and `newEndpointIsRefusedWhileANodeRuns`.
