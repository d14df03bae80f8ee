# Commands acted irreversibly on a missed record of the repository

- **Found by** an independent model tester, on real processes.
- **Symptom:** after the loss of the catalog that records a promotion, or six wrong 404s for it, `backup prune --sweep` deleted every new object of the serving cluster. Two wrong 404s for `sources/V1` made a prune ignore the holds, and six for the last catalog made `restore --promote` final on the previous backup.
- **Cause:** the search for the last numbered record took immediate 404s for the end, and one catalog was the only record of a promotion.
- **Fix:** a prune deletes nothing in a directory that has a restore intent or a cluster record, which also covers earlier promotions. It lists the sources. A process never searches below a catalog that it has read, and a reader selects again after its own catalog has proved the end.
- **Rejected:** listing the catalogs, of which a follower creates millions a year, and a delay between rereads, which only raises the number of wrong responses.
- **Tests:** `BackupTest.pruneDeletesNothingOfAPromotedClusterAfterTheLossOfTheLastCatalog`, `wrong404sHideNeitherTheLatestBackupFromAReaderNorItsStoreFromAPrune`.
