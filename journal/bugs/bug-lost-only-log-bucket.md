# The loss of the only log bucket made all history unreadable

- **Found by** independent model testers of the operator's tools and of fencing.
- **Symptom:** `replace`, `repair`, `fsck` and `export` failed, and the attempt to replace the bucket stopped reads that had worked.
- **Cause:** every recovery needed the bucket, and only a recovery could end its retirement.
- **Fix:** without `--lost`, the commands refuse and change nothing. With it, the bucket is retired at once. A latest epoch whose log is there counts as damaged at its first live slot, and `repair` treats that as a lost end of the log. A first attempt refused a bucket that had ever been one of three, which an independent model tester showed to leave no recovery; the command now looks at each latest epoch.
- **Cost:** `repair` seals every segment of such a container, even if its log was empty.
- **Test:** `LogCopyDamageTest.repairRecoversTheCheckpointAfterTheLossOfTheOnlyLogBucket`, `BucketEditorTest.onlyLogBucketIsRetiredAsLostIfAndOnlyIfItIsUnreachable`.
