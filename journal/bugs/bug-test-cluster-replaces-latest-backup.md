# A test cluster's backup became the latest

- **Found by** a review of the documented warnings.
- **Symptom:** `restore` without `--backup` returned the test cluster's state, and prunes dropped the original's backups.
- **Cause:** a restored cluster has the identity of its original, which was all that a repository checked.
- **Fix:** a backup is refused unless the store has the history of the latest backup, and no later restore or import. `--take-over` waives that for one backup.
- **Cost:** after a real restore, the first backup into the same repository needs the option.
- **Test:** `BackupTest.backupOfAnotherStoreOfTheClusterNeedsATakeover`, `BackupEndToEndTest`.
