# Relocated and added buckets, and later lifecycle rules, were not checked

- **Found by** an independent model tester.
- **Symptom:** nodes acknowledged appends in a bucket that `bucket add` refuses.
- **Cause:** `relocate` made no check, and a node checked only format buckets, at its start.
- **Fix:** `relocate` checks its bucket. A node checks each added bucket, reads all lifecycle rules every minute, and stops if one expires objects. A first attempt also stopped running nodes for an unreadable setting, and refused S3 Express buckets of format 3. The bucket record holds `--accept-unsafe-bucket`.
- **Cost:** about two GETs for each node and bucket every minute; such a rule stops the cluster until it is removed.
- **Test:** `BucketSafetyTest`.
