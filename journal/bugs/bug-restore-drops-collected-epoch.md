# A restore from backups of different ages dropped a whole epoch

- **Found by** an independent model tester of the operator's tools.
- **Symptom:** two buckets were backed up one after the other, with a drain between. After the documented restore, 21 of 32 segments did not exist,
  the audit had deleted their intact chunks, and `fsck` exited with 0.
- **Cause:** the older bucket had the epoch's record and journal slot 1. In the newer one, the successor had collected the rest of the journal. A handoff
  leaves no seal, so the epoch seemed to have written nothing.
- **Fix:** `CollectedJournal` compares such a journal with a listing, for `fsck`, `repair` and the takeover after `accept-restore`. An owner's chunk without an intent
  proves lost records. So may a successor's chunk in the journal's bucket. The repair then takes every table chunk of the epoch as published.
- **Failed attempt:** the takeover ignored the loss once the epoch seemed superseded. A seal of the running repair made it seem so, and the node then skipped the repair's epoch.
- **Wrong assumption:** the first fix omitted stores of one bucket, but a copy of one bucket is not atomic either. Another independent model tester drained a node during
  one `rclone copy`, which logged no error, and up to 3 of 12 segments were missing after the restore. The check now applies to every store.
- **Rejected:** comparing longer journals too. Every backup of a journal that is older than the chunks would count as damage, although it is a valid earlier state.
- **Limits:** a backup that copies only the start of a journal while the successor deletes it passes for such a state. So does an epoch of which no chunk survives, if its successor has none in the journal's bucket.
- **Cost:** two LISTs for each bucket and each such container. The repair seals its segments.
- **Tests:** `RestoreTest.epochWhoseJournalWasCollectedBetweenTwoBackupsIsRepaired`, `RestoreTest.epochWhoseJournalWasCollectedDuringTheBackupOfOneBucketIsRepaired`,
  `model/collected_journal.pml`, and the mutant `collected-journal-is-empty`.
