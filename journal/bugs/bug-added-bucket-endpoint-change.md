# An added bucket's endpoint could not change (fixed)

- **Found by** an independent model tester of the operator's tools.
- **Symptom:** its server returns intact at another address, and `bucket relocate --take-over` demands a copy of the whole store.
- **Cause:** the command allows another URI only in an unaccepted copy.
- **Tried:** in commit 4b5b05dd, `--take-over` allowed it if the previous URI was unusable, the name and creation times matched, and no node ran. An outdated
  disk snapshot passes these checks, and another independent model tester lost acknowledged appends that way, without an error. It was undone.
- **Fix:** the same checks, and the bucket's owner record first gets a creation time that no object has. Nodes then take it for a restored bucket, which needs `accept-restore`
  unless the cluster stopped gracefully and the store reaches every final position. No node code changed.
- **Cost:** new segment ids, if the endpoint went away under running nodes.
- **Test:** `BucketEditorTest.takeOverRecordsANewEndpointOfTheSameBucketIfThePreviousOneIsGone`.
