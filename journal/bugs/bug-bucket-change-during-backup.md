# A backup that overlapped `bucket add` or `replace` could not be restored

- **Found by** an independent model tester of the operator's tools.
- **Symptom:** nodes retried forever, and `repair`, `fsck` and `export` failed with "no bucket record lists it".
- **Cause:** a copy in key order takes `buckets/` before the epoch records that cite later bucket records, and no command could record the missing bucket.
  With several format buckets, a gap of two numbers could also hide the last bucket record or pause of retention.
- **Fix:** in a restored store, `bucket relocate` accepts the next unused index, and infers the role from the bucket's keys and the epoch records. `bucket retire --lost`
  accepts that index if there is no copy. Both repeat the latest record up to the highest cited number. `bucket add` and `replace` refuse while a cited record is
  missing, since an empty bucket would get a used index. `relocate` fills the gaps of the bucket records, and `repair` those of the pauses.
- **Cost:** these commands list each container's epoch records. Nothing shows which bucket a log bucket replaced, so it is recorded as retiring, and the operator repeats the change.
  A pause behind a gap applies only after `repair`.
- **Test:** `LostBucketRecordTest`.
