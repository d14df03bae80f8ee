# A later lifecycle rule of an accepted bucket was not detected

- **Found by** the developers, with [the checks of added buckets](bug-unchecked-buckets.md).
- **Symptom.** A rule that was added after `accept-unsafe-bucket` expired live objects, and no node stopped.
- **Cause.** The acceptance covered all findings, and did not record which ones the operator saw.
- **Fix.** The option no longer covers a readable rule that expires or archives objects, in nodes, in the commands that add buckets, or in backups.
  The operator accepts such a rule by a marker in its id, which has a checksum of its filter.

| Rejected option | Obstacle |
|---|---|
| Stop for a rule that was absent at the node's start | The restarted node accepts it |
| Refuse every expiring rule | A node cannot evaluate every filter |
| An option that names the accepted rules | A rule that `bucket add` accepts stops every node that lacks the option, and earlier nodes refuse an unknown setting |
| Store the accepted findings in the bucket record | A new format, and format buckets and repositories have no entry |

- **On MinIO,** with a node that has the option: before, it still ran 75 s after a new rule. Now it exits with 2 at its next check, and refuses to start again.
  It starts once the id has the marker, and exits again after a change of the filter.
- **Cost.** A cluster that relied on the option for a rule must change that rule's id before the upgrade. A node also reads the rules of accepted buckets once a minute.
- **Limit.** Rules that cannot be read stay unchecked. The zonal endpoint of S3 Express serves none, and its control endpoint cannot be tested without AWS, so no test can show that case.
- **Tests.** `BucketSafetyTest.nodeRefusesALifecycleRuleThatIsAddedAfterTheAcceptance` and the tests before and after it.
