# A prune dropped the only copy of held bytes, or a backup that was being restored

- **Found by** a review of the documented warnings.
- **Symptom:** a restore of a replica failed after a minute, and `backup prune` removed a deleted segment that a later hold selected.
- **Cause:** nothing in the repository showed a reader, and prunes read no rules.
- **Fix:** readers create a marker and then a catalog, and `PruneGuard` compares the held segments of a backup with those of the next.
- **Cost:** a restore or verification writes two objects, and a prune lists the markers.
- **A hold after the latest backup** was unknown to a prune. A backup now records its store's URIs, a prune reads the holds there, and a follower asks the nodes. If they are unreadable, every segment counts as held.
- **Rejected:** a required `--store` breaks every scheduled prune, and an optional one leaves the loss as the default. A follower that reads the store would recover every container every 20 s.
- **Cost:** a prune without access to the store needs `--offline` to drop the last copy of removed bytes.
- **Test of that:** `BackupTest.pruneKeepsTheOnlyCopyOfBytesThatAreHeldSinceTheLatestBackup`, `pruneWithoutTheCurrentHoldsKeepsOnlyTheLastCopyOfRemovedBytes`, and `BackupEndToEndTest.pruneAppliesAHoldThatFollowsTheLatestBackup`.
- **Test:** `BackupTest.followerKeepsALeasedBackupUntilItsReaderEndsOrTheLeaseExpires`, `pruneThatHasNotSeenALeaseSelectsAgain`, `pruneKeepsTheBackupsWithTheOnlyCopyOfHeldBytes`.
