# A corrupt last catalog ended a repository, and a lost one undid a promotion

- **Found by** a review of the known issues, and by an independent model tester's reading of the code.
- **Symptom:** after one flipped bit, every `backup create` and `prune` exited with 7. After the loss of the promotion's catalog, a follower resumed, and wrote in the buckets of the serving cluster.
- **Cause:** the last catalog was the only record of the repository's state.
- **Fix:** the creator of a catalog stores a copy before it acts. A backup also refuses a generation that has the objects of a cluster, which covers promotions without a copy.
- **Rejected:** a successor of the last intact catalog. The damaged one may have dropped backups whose chunks are being deleted, or published one whose id would be used twice.
- **Cost:** a PUT and a permanent object for each catalog, and a GET for each search for the last one.
- **Remains:** a last catalog that an earlier version wrote, or whose creator was killed before the copy.
- **Test:** `BackupTest.repositoryContinuesAfterDamageToItsLastCatalog`, `backupWritesNothingInAPromotedRepositoryAfterTheLossOfTheLastCatalog`.
