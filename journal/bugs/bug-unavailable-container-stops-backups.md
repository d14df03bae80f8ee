# One container without an owner stopped the backups of all others

- **Found by** a review of the accepted costs.
- **Symptom:** while a damaged container awaited its repair, every backup failed, and a replica received nothing of the healthy containers.
- **Cause:** a backup needed a new pin of every container.
- **Fix:** the backup repeats that container's previous manifest, and the command still exits with its error. The backup takes the base number and start time of its predecessor.
  Both keep their meaning, so earlier commands read it correctly, and no tag is needed. With its own base number, a sweep would delete uploads of an interrupted attempt that the container still references (`MUTANT_REPEATED_VERSION_SUPERSEDES_ATTEMPTS`).
- **Rejected:** reading the container from the store without an owner. A backup holds tables, and only an owner turns the live log into those.
- **Cost:** each such backup waits for `--timeout`, once for each 16 containers. Its containers are of very different instants, so a prune keeps the last backup in which all are current.
- **Remains:** the container with Kafka's catalog of topics must serve, since an older catalog would list topics whose partitions were deleted (`backupHasTheOtherContainersWhileThatOfKafkasCatalogDoesNotServe` is expected to fail).
- **Test:** `UnavailableContainerTest`, and refused pins in `BackupSimulation`.
