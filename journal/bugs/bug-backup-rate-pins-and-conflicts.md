# A backup exceeded its rate, left pins at SIGTERM, or failed beside many others

- **Found by** an independent model tester.
- **Symptom:** `--max-rate 1MB` read 400 MB in 3 s; most containers kept a pin for 15 minutes; some of 12 concurrent commands exited with 4.
- **Cause:** each of 192 tasks slept after its GET; a release overtook the creation of its pin; a command gave up after eight conflicts.
- **Fix:** a GET is charged before it starts, except a small first one that returns the size. `PinLease.close` waits for pending creations. After eight conflicts a command returns the latest backup, which pinned after the command began.
- **Cost:** with a rate, up to one more GET for each chunk.
- **Test:** `BackupTest.readsOfABackupStayBelowItsRate`, `cancellationReleasesAPinThatIsStillBeingCreated`, `manyConcurrentBackupsAllSucceed`.
