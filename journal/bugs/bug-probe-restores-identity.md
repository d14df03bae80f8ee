# A late health probe restored the identity of an emptied bucket

**Found by** an independent model tester of fencing.

**Symptom.** A delayed PUT created `cluster` again in an emptied log bucket. New nodes trusted the bucket, and lost 20 of 20 appends.

**Cause.** The health probe measured PUTs by creating the identity with its own bytes. Probes also ignored a 404 for it.

**Fix.** The probe creates a fixed key under `probe/`. A node reads an added bucket's identity periodically even while the bucket is busy,
and a 404 expires its verification. Safety [no longer depends](bug-emptied-log-bucket.md) on the identity.

**Failed attempt.** Another independent model tester found that `fsck` and `export` then created that key too. Commands now probe only with GETs.

**Cost.** One object of 1 byte in each bucket, and a periodic GET for each added bucket and node.

**Tests.** `MonitoredBucketsTest.lateProbeDoesNotRestoreTheIdentityOfAnEmptiedBucket` and `busyBucketThatIsEmptiedWithoutAnOutageBecomesUnreachable`.
