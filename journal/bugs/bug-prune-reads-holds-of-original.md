# A prune read the holds of the wrong copy of a cluster

- **Found by** a model reviewer, by reading.
- **Symptom:** a cluster is restored to store B, and store A stays readable. An operator sets a hold on B. A prune before B's first backup read the holds of A, and dropped the only copy of the held bytes.
- **Cause:** a prune took one store from the repository, and compared only the cluster's identity, which a restored cluster shares. A backup also recorded its URIs before it was published, so a failed `--take-over` redirected prunes too.
- **Fix:** a restore and a backup attempt record their store as a candidate, and only a published backup supersedes the earlier stores. A prune applies the holds of all that are not superseded. A candidate that has been emptied has none.
- **Rejected:** the number of the source in the catalog's backup. Released commands refuse an unknown tag there, and they ignore `sources/`. Also rejected: requiring `--store` after every restore, which would stop scheduled prunes after each test of a restore.
- **Cost:** an unreachable test store makes a prune keep the backups with unique bytes until the next backup, or until it gets `--store`.
- **Remains:** a restore with read-only credentials cannot record its store, and warns.
- **Tests:** `BackupEndToEndTest.pruneAppliesAHoldThatFollowsTheLatestBackup`, `RepositoryFormatTest.sourceIsSupersededOnlyByThePublicationOfTheLastCandidate`.
