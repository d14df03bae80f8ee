# A restore can discard an epoch's operations without a report (open)

- **Found by** the model author of [the fix for a collected journal](bug-restore-drops-collected-epoch.md).
- **Symptom.** A container moves during a backup, which gets neither the successor's objects nor those that it collects. After `accept-restore`, operations from before the backup
  are missing, and `fsck` exits with 0.
- **Cause.** If no chunk of the epoch survives, the backup has the same objects as one of an epoch that wrote nothing. If it has the start of the journal, it has the same objects as a
  backup whose journal is only older than its chunks, which is a valid earlier state.
- **Not fixed.** No check of the restored objects can tell these cases apart, so nothing was built. Treating both as damage would seal the segments of every idle container, or of every backup of a running store.
  An owner could write a permanent object with its first commit, which would expose only the first case. `accept-restore` could instead compare the store with the cluster's evidence, if that survives.
- **Mitigated.** In the second case, the audit [quarantines](bug-audit-deletes-earlier-epoch-copy.md) the chunks of the missing records, and `fsck` lists them.
- **Test.** `RestoreTest.epochOfWhichNoChunkSurvivesIsNotDiscardedWithoutAReport`, an expected failure.
