# The loss of two of three log buckets had no recovery

- **Found by** the developers, in the fix for [the only log bucket](bug-lost-only-log-bucket.md).
- **Symptom:** no container opened, and no command read its history. The same followed the loss of a former only log bucket whose log an epoch with three had inherited.
- **Cause:** a takeover would have counted a retired bucket's "absent" in a majority, so `--lost` waited until no latest epoch had the bucket as one of three. Only a takeover could end that epoch.
- **Fix:** a latest epoch with any retired log bucket counts as damaged. With one retired, `repair` seals both others. With two, it keeps the copies in the third,
  and reports the slot after them as lost, since the retired buckets may have committed it. `--lost` waits only for containers whose live log still has its majorities.
- **Cost:** `repair` seals the segments of such a container, even if the surviving bucket had every append.
- **Tests:** `LogCopyDamageTest.repairRecoversTheSurvivingCopiesAfterTheLossOfTwoLogBuckets`, `oneRetiredBucketOfThreeHidesNoCommittedSlot` and
  `repairRecoversTheCheckpointAfterTheLossOfAFormerOnlyLogBucket`; `model/lost_buckets.pml`; the mutants `retired-bucket-votes` and `lost-tail-unreported`.
  The random simulations retire no bucket as lost.
