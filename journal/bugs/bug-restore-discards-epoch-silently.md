# A restore can discard an epoch's operations without a report

- **Found by** the model author of [the fix for a collected journal](bug-restore-drops-collected-epoch.md).
- **Symptom.** A container moves during a backup, which gets neither the successor's objects nor those that it collects. After `accept-restore`, operations from before the backup
  are missing, and `fsck` exits with 0.
- **Cause.** If no chunk of the epoch survives, the backup has the same objects as one of an epoch that wrote nothing. If it has the start of the journal, it has the same objects as a
  backup whose journal is only older than its chunks, which is a valid earlier state.
- **Not fixed.** No check of the restored objects can tell these cases apart, so nothing was built. Treating both as damage would seal the segments of every idle container, or of every backup of a running store.
- **Proof that no complete fix exists.** Let a backup list the keys, and copy them only after the cluster has collected all that it ever will. It then has only the permanent objects
  from before its listing. Two histories that differ by one commit give the same backup, unless that commit wrote a permanent object. So every commit would need one, and
  the store would grow with their number in spite of retention. The cluster's evidence does not help: it shows that the store is behind, which the operator accepts, but not when the backup began.
- **Not built.** A permanent object at each epoch's first commit would expose the first case, but not the second. It needs a new kind of object, and recovers nothing.
- **Mitigated.** In the second case, the audit [quarantines](bug-audit-deletes-earlier-epoch-copy.md) the chunks of the missing records, and `fsck` lists them.
- **Without a move.** An independent model tester of the operator's tools copied the format bucket after an append, and the log bucket after its checkpoint and collection. The append was
  absent, and nothing was reported or quarantined. That backup has the same objects as a correct one from just before the append, so no restore can detect it. With the log buckets first,
  each earlier append is in their copy, or in a checkpoint that the later copy of the journal has. The documents now give that order.
- **Tests.** In `RestoreTest`, `epochOfWhichNoChunkSurvivesIsReportedToItsClients`, `copyAroundACheckpointHasTheEarlierAppendsOrReportsTheirLoss` and `onlyTheCopyOfARunningOwnerIsReportedUntilItsRelease`.
- **Closed** in two parts. The proof covers only a copier that does not coordinate with the cluster, so the built-in backup avoids the loss. For other tools' copies it stands, and the loss is no
  longer silent: an [import](../decisions/histories.md) renews every id and states each fork length, so a client with a later position gets `HISTORY_DIVERGED`. The two tests now require that error.
- **The report.** The proof shows that a loss cannot be detected, but its absence can: epoch records are permanent, so a consistent copy whose last epoch ends in seals has everything from before the copying.
  Every other import creates pin 2, which selects nothing. `fsck` reports it as `UNPROVED` and exits with 7 until `pin release 2`. A pin needs no new format, and already has a command that clears it.
- **Cost.** An atomic snapshot of running nodes is reported too, although it is complete. Tests that required no problem after such an import now release the pin first, or expect exactly this problem.
