# No failover of a node without the store while a chunk bucket was down

- **Found by** reasoning about the rule, and reproduced by an independent model tester.
- **Symptom.** An added bucket was down for all nodes, and one node then lost the whole store. Its containers stalled indefinitely.
- **Cause.** A failover required a peer that had verified every bucket.
- **Fix.** Heartbeats also carry the health of the fewest buckets that appends need. A node that lacks those fails over if a peer has verified them.
- **Rejected.** Comparing each bucket: a container whose journal is in the failed bucket cannot reopen, so its owner must stay while it can append.
- **Test.** `MembershipPolicyTest.memberWithoutLogFailsOverWhileChunkBucketIsDownForAll`, and `StoreMonitorTest`.
