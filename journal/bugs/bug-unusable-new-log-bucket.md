# A new log bucket that the nodes cannot use stopped the containers

- **Found by** an independent model tester of the operator's tools, with a bucket that admitted the operator and denied the nodes.
- **Symptom.** `bucket add --log` succeeded, and the containers then stopped. `bucket retire` could not undo it. Granting access ended it without a loss.
- **Cause.** Every new epoch placed its log in the active log buckets, whether or not its node had verified them. Only that bucket could then end the epoch.
- **Fix.** A renewal moves the log only when a majority of its new buckets are healthy, which includes verified. A takeover or handoff first sends them a GET, and puts the log
  in the journal's bucket if no majority answers. That epoch is renewed once they do. It still cites the latest bucket record, since its journal may be in a bucket that only this record lists.
- **Cost.** Such a takeover waits up to 2.2 s for a bucket that does not answer. A start without ZooKeeper's data still waits for an only log bucket, whose listing it needs.
- **Test.** `BucketFaultTest.containerServesAfterTheAdditionOfALogBucketThatNoNodeCanUse` and `ownerKeepsItsEpochWhileNewLogBucketsAreUnusable`.
