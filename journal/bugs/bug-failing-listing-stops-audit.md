# Failing listings of one bucket stopped the audit of all

- **Found by** an independent model tester of the core.
- **Symptom.** While one log bucket answered 403 to listings only, a fenced owner's late pack stayed in a healthy bucket.
- **Cause.** `BucketRouter` lists the buckets in sequence under one cursor, and listings do not count for a bucket's health. A 403 also passed for an expired cursor, and restarted the listing at the first bucket.
- **Fix.** After a refused listing, or 5 minutes without a page, the pass is repeated without that bucket. Its progress stays in memory, so the saved state still covers all buckets
  once the fault ends. A rejected cursor restarts only its own bucket.
- **Rejected.** Saving that progress would leave the bucket's orphans for days after a brief fault. A cursor for each bucket changes the stored audit state.
- **Cost.** The other buckets are listed again after the fault. The caller of a requested audit gets a failure after 5 minutes without a page; that audit continues.
- **Tests.** In `AuditTest`: `failingListingsOfOneLogBucketDoNotStopTheAuditOfTheOthers` and `auditPassesBucketsWhoseListingsFailAndReturnsToThem`.
