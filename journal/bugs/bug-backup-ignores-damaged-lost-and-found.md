# Backups and their verification ignored damage in lost+found

- **Found by** an independent model tester of the operator's tools.
- **Symptom:** after one flipped bit in the repository's copy of such a chunk, `backup verify --store` reported no problem, and `repair export` failed on the restored store. A backup that could not find such a chunk exited with 0.
- **Cause:** these chunks need not be intact as a whole, so they were copied without a check, and the verification only tested that they exist.
- **Fix:** a copy is intact if the entries that list it can be exported from it. Backups, their rechecks and the verification apply that test, and replace a copy that fails it. A chunk that stays damaged joins the manifest's damaged keys, which needs no new tag. A restore warns.
- **Cost:** a backup and a restore read each of these chunks twice.
- **Test:** `RepairedBackupTest.corruptCopyOfAChunkOfLostAndFoundIsReportedAndReplaced`, `chunkOfLostAndFoundCountsAsDamagedUntilTheSourceHasIt`.
