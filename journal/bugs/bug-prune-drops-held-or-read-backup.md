# A prune dropped the only copy of held bytes, or a backup that was being restored

- **Found by** a review of the documented warnings.
- **Symptom:** a restore of a replica failed after a minute, and `backup prune` removed a deleted segment that a later hold selected.
- **Cause:** nothing in the repository showed a reader, and prunes read no rules.
- **Fix:** readers create a marker and then a catalog, and `PruneGuard` compares the held segments of a backup with those of the next.
- **Cost:** a restore or verification writes two objects, and a prune lists the markers.
- **Open:** a hold protects backups only from the next backup on, since a prune does not contact the cluster.
- **Test:** `BackupTest.followerKeepsALeasedBackupUntilItsReaderEndsOrTheLeaseExpires`, `pruneThatHasNotSeenALeaseSelectsAgain`, `pruneKeepsTheBackupsWithTheOnlyCopyOfHeldBytes`.
