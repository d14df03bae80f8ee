# A failed repetition of a restore released the lease of the interrupted one

- **Found by** an independent model tester.
- **How it showed.** A prune then dropped the backup, and the restore could never finish.
- **Cause.** A run that had copied nothing deleted all markers of its reader id.
- **Fix.** A failed run deletes only the markers that it has created.
- **Test.** `BackupTest.failedRunEndsOnlyItsOwnLease`.
- **Cost.** None.
