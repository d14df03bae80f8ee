# The peers' witness and the check of generations stopped healthy nodes

- **Found by** an independent model tester on real processes, directly after [those fixes](../decisions/witness-peers.md), and by the container simulation.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A node that had paused for 1.3 s while ZooKeeper worked served nothing in a later outage without its peer | Only a commit confirmed a container after a pause, so an idle one stayed unconfirmed | Each pause checks all of the node's records | `WitnessedTakeoverTest.idleOwnerThatPausedWhileTheWitnessWorkedServesWithoutItAndItsPeers` |
| With ZooKeeper and the first two of seven nodes down, any node that paused served nothing | The group of three cannot change during an outage | Half of all peers also confirm a container, [if one of them must know of a takeover](bug-half-of-peers-confirm-superseded-owner.md) | `WitnessedTakeoverTest.ownerThatPausesDuringAnOutageOfTheWitnessAndOfItsGroupServes` |
| During an outage of a format bucket, a pause or an outage of ZooKeeper stopped all appends | The probe of the next epoch was retried without a limit | The probe is omitted while that bucket counts as unreachable and the node has not just paused | `WitnessedTakeoverTest.probeOfTheNextEpochDoesNotWaitForAnUnreachableBucket` |
| With silent members and one added bucket down, no replacement joined | The check of all positions waited for that bucket | The join proceeds, and the witness guards each takeover | `StoreIdentityTest.nodeReplacesASilentMemberWhileAnAddedBucketIsUnreachable` |
| A snapshot served 10 of 60 bytes if a listing took over 4 s | The check of generations omitted that bucket | With an empty ZooKeeper, it waits for the listing | `StoreIdentityTest.snapshotWithEmptyZooKeeperIsRefusedAlthoughItsAddedBucketListsSlowly` |
| `inspect` refused `generation/V1` | It had no case for that key | It has one | `BucketEndToEndTest.addsAndReplacesALogBucket` |
| 11 of 2,000 seeds exceeded the bound of a takeover | Each queued takeover waited 0.5 s for a dead peer | For 5 s after a timeout, a contender waits only for as many peers as have answered since | `TakeoverIsBounded`, in the seeds of CI |

**Wrong guess.** The first fix of the join asked the buckets' monitors, which do not run before a node has joined, and so changed nothing.

A model reviewer then saw that the count of responsive peers never expired, so that a takeover days later could skip them. The 5 s fix that (`NodeWitnessTest.contenderWaitsAgainForPeersThatWereSilentOver5SecondsAgo`).

**Cost.** While the next epoch's bucket is unreachable from an owner, or an added bucket from a joining node, those two checks give no more protection than before the fixes.

**Remains.** A node that pauses during an outage of ZooKeeper, and reaches too few of its peers, [waits](bug-paused-node-waits-for-peers.md).
