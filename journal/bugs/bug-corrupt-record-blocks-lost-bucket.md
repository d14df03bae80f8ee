# One corrupt epoch record blocked `bucket replace --lost`

- **Found by** a review of the fix for [the only log bucket](bug-lost-only-log-bucket.md), which had caused it.
- **Symptom:** the command failed, so no container could be repaired.
- **Cause:** the safety of the retirement depended on the latest epoch record of every container.
- **Fix:** [a takeover now refuses any retired log bucket](bug-two-lost-log-buckets.md), so the command does not wait for a container with a damaged record.
  It again refuses `--lost` for a single one of three active log buckets.
- **Cost:** none.
- **Tests:** `LogCopyDamageTest.lostBucketIsNeededOnlyWhileItIsOneOfThreeInTheLatestEpoch`, `BucketEditorTest.onlyLogBucketIsRetiredAsLostIfAndOnlyIfItIsUnreachable`.
