# A snapshot at the original's URI passes for the original

- **Found by** the developers, by reasoning; an independent model tester then reproduced it at another endpoint, which is fixed.
- **Symptom:** such a snapshot serves without acceptance if ZooKeeper is empty, or if it is no older than the last evidence. If only a test cluster resolves the URI to it, that cluster can write in the added buckets of a stopped original.
- **Cause:** its URI, name, times and bytes are those that the original had.
- **Fix:** [the witness](../decisions/witness.md) exposes any rollback while ZooKeeper keeps its data, and receipts refuse the affected clients without it. A new ensemble id at each start exposes a copy of ZooKeeper. The rest is proved below, and is in the fault model.
- **Cost:** that of the witness; 5 s for each start of a whole cluster with added buckets.
- **Tests:** `WitnessedTakeoverTest.rollbackOfOneAppendStopsTheTakeoverUntilItsObjectsReturn`, and `StoreIdentityTest.oldSnapshotAtTheOriginalEndpointWithEmptyZooKeeperRefusesAClientThatHasReadMore`. The rest has the expected failures `StoreIdentityTest.oldSnapshotAtTheOriginalEndpointDoesNotServeWithEmptyZooKeeper` and `BucketOwnershipTest.snapshotAtTheUriOfTheOriginalDoesNotWriteInItsBuckets`.

In history 1, all nodes crash at time t. In history 2, a snapshot is taken at t, an append is acknowledged, all nodes crash, and the snapshot replaces
the store. If ZooKeeper is empty or was not written after t, a new node gets identical responses in both. It must serve in history 1, so it serves in
history 2. Only a synchronous write of each commit outside the store would separate them. The same argument covers an empty ZooKeeper with the
source of a move, a copy that a test cluster has served, or a backup without owner records.

An independent model tester of the operator's tools showed the same with `rclone sync --checksum`, which leaves the permanent objects untouched.

It does not cover a test cluster beside a *running* original, which is fixed. A node that requests the store for another ZooKeeper repeats the request in each
added bucket, where the original's nodes refuse it (`StoreIdentityTest.snapshotAtTheOriginalEndpointUsesTheAddedBucketOnlyAfterTheOriginalStops`). That costs each node one GET
for each added bucket every 2 s. Nobody refuses if the original is stopped or lacks its ZooKeeper, if no shared bucket answers within 15 s, or if ZooKeeper's data was copied too.
The last case has the test `StoreIdentityTest.snapshotWithACopyOfZooKeeperDoesNotUseTheAddedBucketOfTheRunningOriginal`: both clusters had one ensemble id, so neither sent a request.

One attempt let every founder of a cluster with added buckets choose a new ensemble id. That test then passed. But such a founder cannot be told from one after a crash of all nodes, so every such restart
waited 5 s for a refusal, and 15 s with a bucket down. Calls in `verify buckets` then took over 33 s, above their bound of 30 s, so it was not kept at first. It is now the fix, with a shorter wait: a bucket that has not stored the request within the 5 s
that the request for the store waits anyway is skipped. A clone whose shared buckets are all silent for those 5 s still starts, as it did after 15 s.

The fixes of [the review](claimed-impossible-review.md) were designed further, and not built. Requiring an acceptance or `--take-over` with an empty ZooKeeper stops every cluster that has only lost ZooKeeper's data, which is far likelier.
Marking the source of a move would let a test of a move, with a copy of ZooKeeper, mark the live original. Refusing to replace members while any container is behind lets one lost chunk keep a whole cluster from starting.
