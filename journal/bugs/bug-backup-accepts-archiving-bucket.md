# Backups into a bucket with an archiving rule could not be restored

- **Found by** an independent model tester.
- **Symptom:** `backup create` exited with 0, and `restore` failed with `InvalidObjectState`.
- **Cause:** only the server of a repository was checked, and only at its creation.
- **Fix:** each backup, also of a follower, runs the nodes' check of lifecycle rules.
- **Cost:** one request for each backup, and the permission `s3:GetLifecycleConfiguration`.
- **Test:** `BackupEndToEndTest`.
