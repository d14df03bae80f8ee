# `bucket relocate` through a port forward stopped a running cluster

- **Found by** an independent model tester of the owner records.
- **Symptom:** the original got a new store id, and its nodes lost their added bucket.
- **Cause:** the recorded endpoints did not answer, so the original looked like a snapshot of a lost server.
- **Fix:** before a command gives a new id to a bucket with the recorded name and times, it requests the store with an ensemble record, which a running node refuses. A first attempt failed during a ZooKeeper outage, as an independent model tester showed; a node now recognizes the command without ZooKeeper. Always requiring `--take-over` was rejected: it changes the documented restore, and the operator would pass it.
- **Cost:** 5 s for that command and for the next start. A refused command causes a store conflict for a minute. A stopped cluster cannot refuse.
- **Test:** `BucketOwnershipTest.relocationThroughAPortForwardIsRefusedWhileANodeRuns`.
- **A stopped original** behind a port forward and [the snapshot of a lost server](bug-snapshot-cannot-be-relocated.md) give the command identical responses, and the second must be relocated. The nodes can tell them apart:
  the command's random store id appears at the previous URIs only if those reach the same buckets. A starting node then reverts the relocation (`RelocationReversal`).
  The store stays unaccepted, since a real snapshot may have moved to those URIs: it starts after a graceful stop, and otherwise needs `accept-restore`. A store of format 3 has no earlier owner record, and is not reverted.
  The tests are `BucketOwnershipTest.stoppedOriginalStartsAfterARelocationThroughAPortForward` and `relocatedSnapshotThatMovesToTheOriginalUriDoesNotUseTheOriginalsBucket`.
