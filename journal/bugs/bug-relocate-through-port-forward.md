# `bucket relocate` through a port forward stopped a running cluster (open for a stopped one)

- **Found by** an independent model tester of the owner records.
- **Symptom:** the original got a new store id, and its nodes lost their added bucket.
- **Cause:** the recorded endpoints did not answer, so the original looked like a snapshot of a lost server.
- **Fix:** before a command gives a new id to a bucket with the recorded name and times, it requests the store with an ensemble record, which a running node refuses. A first attempt failed during a ZooKeeper outage, as an independent model tester showed; a node now recognizes the command without ZooKeeper. Always requiring `--take-over` was rejected: it changes the documented restore, and the operator would pass it.
- **Cost:** 5 s for that command and for the next start. A refused command causes a store conflict for a minute. A stopped cluster cannot refuse, and needs a second `relocate`.
- **Test:** `BucketOwnershipTest.relocationThroughAPortForwardIsRefusedWhileANodeRuns`.
- **Still open:** a stopped original behind a port forward and [the snapshot of a lost server](bug-snapshot-cannot-be-relocated.md) give the command identical responses, and the second must be relocated.
  A refusal would therefore undo that fix. A complete one needs a bucket record with a URI and a store id for each endpoint of the store, which was not built. No data is lost.
  The nodes could instead undo the relocation by themselves. That was rejected: it is `--take-over` without the operator's statement that no other store uses the bucket.
  The expected failure is `BucketOwnershipTest.stoppedOriginalStartsAfterARelocationThroughAPortForward`.
