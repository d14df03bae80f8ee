# A restore with read-only credentials cannot keep its backup

- **Found by** a review of the documented warnings.
- **Symptom:** a follower drops the backup after three intervals, and the restore fails. A prune does not know the restored store, and so not its holds, until that store's first backup.
- **No fix keeps the backup.** A prune sees only the repository and the original cluster. A reader that writes to neither leaves both exactly as they are without it, so any prune that drops an unread backup also drops this one.
- **Rejected:** a lease at the original's nodes, which a restore must not need. Continuing with a later backup restores another state than the selected one, and never ends if the remaining copy takes longer than three intervals.
- **Changed:** the restore reported the dropped chunks as corruption. It now exits with 4, and names the prune and the credentials. It has destroyed nothing, and the repository has the later backups.
- **Test:** `BackupTest.followerKeepsTheBackupOfAReaderThatCannotWrite` is expected to fail.
