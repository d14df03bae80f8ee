# A later lifecycle rule of an accepted bucket is not detected

- **Found by** the developers, with [the checks of added buckets](bug-unchecked-buckets.md).
- **Symptom.** A rule that is added after `accept-unsafe-bucket` expires live objects, and no node stops.
- **Cause.** The acceptance covers all findings, and does not record which ones the operator saw.
- **Open.** No fix below was built.

| Option | Obstacle |
|---|---|
| Stop for a rule that was absent at the node's start | The restarted node accepts it |
| Refuse every expiring rule | The acceptance exists for rules whose filter a node cannot evaluate |
| Store the accepted findings | Possible for general buckets. It does not help S3 Express, whose zonal endpoint serves no rules; its control endpoint cannot be tested without AWS |

- **Test.** `BucketSafetyTest.nodeRefusesALifecycleRuleThatIsAddedAfterTheAcceptance` is expected to fail.
