# A test cluster on a snapshot deleted its original's chunks

- **Found by** the developers, by reasoning; an independent model tester then reproduced it.
- **Symptom:** a cluster on a disk snapshot of the format bucket compacted and collected in the original's added bucket.
- **Cause:** ownership was inferred from a bucket name and creation times, which a snapshot keeps.
- **Fix:** each bucket holds an owner record with a store id, and with its own name, times and URIs. A bucket that its record does not describe is a copy, and a copy of the format buckets gets a new id. A new URI needs proof: a probe object appears at a recorded URI, or a running node reads it. Without an answer, the store is refused.
- **Cost:** stored format 4; a few dozen GETs at a start (not measured); two objects in a bucket for each new endpoint; `bucket relocate` after an endpoint has disappeared.
- **Test:** `BucketOwnershipTest.snapshotDoesNotWriteInTheBucketsOfTheOriginal`, `StoreIdentityTest.snapshotWithTheAddedBucketOfTheOriginalIsNotAccepted`.

Rejected by reasoning: comparing endpoints alone refuses proxies; a token that each start renews lets a recent snapshot exclude the original; a request
and refusal in each added bucket protects only a running original. [One case remains](bug-snapshot-at-original-endpoint.md).
