# A prune kept, for a held segment, only a backup that could not list or restore it

- **Found by** an independent model tester of the operator's tools.
- **Symptom:** the kept backup was made during the segment's grace period. `backup list --segments` omitted the segment, and `restore --segment` exited with 3.
- **Cause:** the prune counted recoverable bytes, and those commands read only retained ones.
- **Fix:** a later backup in which held bytes are only recoverable no longer replaces one that retains them. That alone is not enough: bytes that are appended and removed between two backups are retained in none. Both commands read them with `--recoverable`, which the prune names.
- **Rejected:** listing and restoring removed bytes by default would undo deletions that the user has not asked to undo.
- **Test:** `BackupTest.everyHeldByteCanBeRestoredFromTheBackupsThatAPruneKeeps`, `BackupEndToEndTest.pruneAppliesAHoldThatFollowsTheLatestBackup`.
