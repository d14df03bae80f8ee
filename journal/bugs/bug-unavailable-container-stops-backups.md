# One container without an owner stopped the backups of all others

- **Found by** a review of the accepted costs.
- **Symptom:** while a damaged container awaited its repair, every backup failed, and a replica received nothing of the healthy containers.
- **Cause:** a backup needed a new pin of every container.
- **Fix:** the backup repeats that container's previous manifest, and the command still exits with its error. The backup takes the base number and start time of its predecessor.
  Both keep their meaning, so earlier commands read it correctly, and no tag is needed. With its own base number, a sweep would delete uploads of an interrupted attempt that the container still references (`MUTANT_REPEATED_VERSION_SUPERSEDES_ATTEMPTS`).
- **Rejected:** reading the container from the store without an owner. A backup holds tables, and only an owner turns the live log into those.
- **Cost:** each such backup waits for `--timeout`, once for each 16 containers. Its containers are of very different instants, so a prune keeps the last backup in which all are current.
- **Kafka's catalog:** its container at first had to serve, since an older catalog would list topics whose partitions were deleted. It is now repeated if every pinned container has the partitions of the
  previous backup, with the same ids and retention versions. The pair is then as consistent as it was in that backup. This costs two scans of the partitions' rows, only while that container does not serve.
- **A second bug**, found by an independent model tester: the rule looked for the catalog in the previous backup, so a backup was added without it if the first topic was newer. The name's container now decides.
- **Remains:** no backup is added after a change of a topic between the previous backup and the outage (`backupHasTheOtherContainersIfKafkasCatalogStopsServingAfterAChangeOfATopic` is expected to fail).
- **Test:** `UnavailableContainerTest`, and refused pins in `BackupSimulation`.
