# An object that the store cannot read is taken for an outage (open)

- **Found by** independent model testers of the core and of the operator's tools.
- **Symptom.** MinIO answers 503, or cuts the body, for an object that has failed its own checksum. Requests that need the object wait without end, no status names it, and `fsck`, `repair` and `export` fail.
- **Cause.** Each of those failures is transient by its status, and nothing compares one key with the rest of its bucket.
- **Tried.** No fix yet. MinIO's error code is the same when its drive is offline, so it alone cannot make the failure permanent.
- **Test.** `PersistentStoreFaultTest.objectWhoseGetsAlwaysFailIsReportedAsDamaged`, an expected failure.
