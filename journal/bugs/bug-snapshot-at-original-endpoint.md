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
added bucket, where the original's nodes refuse it (`StoreIdentityTest.snapshotAtTheOriginalEndpointDoesNotUseTheAddedBucketBeforeOrAfterTheOriginalStops`). That costs each node one GET
for each added bucket every 2 s. Nobody refuses if the original is stopped or lacks its ZooKeeper, if no shared bucket answers within 15 s, or if ZooKeeper's data was copied too.
The last case has the test `StoreIdentityTest.snapshotWithACopyOfZooKeeperDoesNotUseTheAddedBucketOfTheRunningOriginal`: both clusters had one ensemble id, so neither sent a request.

One attempt let every founder of a cluster with added buckets choose a new ensemble id. That test then passed. But such a founder cannot be told from one after a crash of all nodes, so every such restart
waited 5 s for a refusal, and 15 s with a bucket down. Calls in `verify buckets` then took over 33 s, above their bound of 30 s, so it was not kept at first. It is now the fix, with a shorter wait: a bucket that has not stored the request within the 5 s
that the request for the store waits anyway is skipped. A clone whose shared buckets are all silent for those 5 s still starts, as it did after 15 s.

## The cases that can be told apart

Requiring an acceptance with every empty ZooKeeper would stop each cluster that has only lost ZooKeeper's data. These fixes leave that recovery automatic.

| Case | Fix | Cost | Test |
|---|---|---|---|
| A snapshot shares an added bucket with its stopped or paused original | A generation counter, raised first in the format bucket | A PUT every 2 s in the first format bucket and in each added one | `StoreIdentityTest.snapshotAtTheOriginalEndpointDoesNotUseTheAddedBucketBeforeOrAfterTheOriginalStops` |
| The source of a move, with an empty ZooKeeper | The first node leaves an ensemble request in the source | Up to 4 s at a move, and 5 s at a return to the source | `sourceOfAMoveWaitsForAcceptanceWithEmptyZooKeeper` |
| A backup of formats 1 to 3 beside its original | A probe through the URI of `format` | 4 s at the first start of such a copy | `copyWithoutOwnerRecordsWaitsForAcceptanceWithEmptyZooKeeper` |
| A node on an outdated snapshot outlasts the sessions of paused members | It replaces silent members only if no container is behind | A read-only recovery of all containers at such a start. A lost tail, with half of the machines gone, waits for an operator | `SnapshotScenarioTest.nodeOnAnOutdatedSnapshotDoesNotReplacePausedMembers` |

The mark of a move was first rejected, because a test of a move would mark the live original. As an ensemble request it is harmless: a running original refuses it, and a stopped one supersedes it at its start.
Comparing the ensemble ids of the buckets needs no new object, but misses a snapshot from the original's last run. The fourth fix was first rejected because one lost chunk would keep a cluster from starting; members that refuse connections have ended, so it does not apply to them.

## What remains

In each case, every response to a starting node equals one in a history in which it must serve.

| Case | The equal history |
|---|---|
| A snapshot at the original's URI, with an empty or equally old ZooKeeper, no running node, and no added bucket that is ahead | The original, after a crash at the time of the snapshot. Only state on the nodes' disks could differ, and nodes have none |
| The same with an added bucket, if the original has run for under 4 s since, or that bucket is down | The same. A snapshot of a stopped original has lost nothing, and the original refuses to start after the snapshot has served |
| The source of a move that the moved cluster could not reach, or a backup of formats 1 to 3 whose original is gone | A store that was never copied. Those formats record no creation times |
| A copy that a test cluster has accepted | That test cluster, after a loss of its ZooKeeper. Its segment ids differ, so the original's positions get `HISTORY_DIVERGED` |
| A snapshot with the original's ZooKeeper, after most members have ended | A lost tail. The containers that are behind stay closed, so no offset is reused |
