# Two corrupt responses ended a starting node

- **Found by** an independent model tester.
- **Symptom:** the node exited with 7, although the bucket record and its copy were intact.
- **Cause:** bucket records had no rereads.
- **Fix:** nodes, takeovers and the editor reread them.
- **Cost:** none.
- **Test:** `BucketEditorTest.nodeRereadsARecordAndItsCopyAfterCorruptResponses`.
