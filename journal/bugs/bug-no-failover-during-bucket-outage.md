# No failover of a node without the store while a chunk bucket was down

- **Found by** reasoning about the rule, and reproduced by an independent model tester.
- **Symptom.** An added bucket was down for all nodes, and one node then lost the whole store. Its containers stalled indefinitely.
- **Cause.** A failover required a peer that had verified every bucket.
- **Fix.** Heartbeats also carry the health of the fewest buckets that appends need. A node that lacks those fails over if a peer has verified them.
- **Failed attempt.** The first version readmitted a node only when it reached every bucket, so 4 s of errors removed it for the whole outage. An independent model tester found that. It now rejoins when it can commit, unless a live node reaches more.
- **Cost.** A container that fails over stays closed until the bucket of its journal returns, even if the error of its owner lasted only seconds.
- **Rejected.** Comparing each bucket: a container whose journal is in the failed bucket cannot reopen, so its owner must stay while it can append.
- **Test.** `MembershipPolicyTest.memberWithoutLogFailsOverWhileChunkBucketIsDownForAll`, and `StoreMonitorTest`.
