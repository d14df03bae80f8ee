# Failing listings of one bucket stop the audit of all (open)

- **Found by** an independent model tester of the core.
- **Symptom.** While one log bucket answered 403 to listings only, a fenced owner's late pack stayed in a healthy bucket. It is deleted once the fault ends.
- **Cause.** `BucketRouter` lists the buckets in sequence under one cursor, and listings do not count for a bucket's health.
- **Tried.** No fix. Skipping the bucket would record its epochs as audited, and leave its orphans for days after a brief fault. A cursor for each bucket changes the stored audit state.
- **Test.** `AuditTest.failingListingsOfOneLogBucketDoNotStopTheAuditOfTheOthers`, an expected failure.
