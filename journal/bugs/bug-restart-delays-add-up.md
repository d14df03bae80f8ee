# Nodes that pause during their restart delay each other (fixed)

- **Found by** the [independent check](../experiments/independent-check.md), seed 33011, with calls of 32 s.
- **Symptom.** All nodes crash. In the simulation, each one that restarted and then paused delayed the next by 12 s, and three made a call take 40 s.
- **Cause.** `JoinVerification` waits about 7 s for the paused node's session to expire. Only then did `StreamMonitor` start its own 5 s for that
  node's first heartbeat.
- **Fix.** A founder takes the members without a session, which it has just waited for, as silent. Three unanswered polls through ZooKeeper confirm that.
- **Cost.** A running member without a session that gives the founder no answer for 2 s is failed over 0.6 s later, instead of 5 s later.
- **Second fix.** A paused controller that was not live yet, because its crashed predecessor still was, cost those 5 s too. Another schedule of the same test showed it, with 33 s.
- **Third fix.** Five such pauses still took 40 s. The wait for the session keeps a node on a copy of the store from becoming the bootstrap node during a short pause, so it stays for a node with an
  unknown endpoint. Any other node polls the member through ZooKeeper, and takes 2 s without an answer on both paths as its end, as the failure detector does. It also gives that controller no second grace period. Each pause then costs
  4.5 s, about one failover: three take 16.8 s instead of 23.7 s, and five 25.7 s instead of 39.6 s. Faults in a row still add up, as failovers do, so six exceed 30 s.
- **Wrong guess.** The shorter wait was first limited to node ids that the assignment lists. A new controller removes the crashed nodes, so later ones still waited, and the test took as long as before.
- **Cost.** A copy that answers at the original's endpoint, with the same creation times, can become the bootstrap node while all members are paused for 2 s instead of 6 s.
- **That cost was too high for an outdated snapshot.** On real processes, a pause of 4.5 s let its node replace the only member, which then exited as the supposed copy. One container stayed closed and the
  other served from the snapshot, so neither store was complete. The shorter wait now also needs a read-only recovery of every container against its committed position. That runs beside the wait for the session, so it never lengthens it.
- **A member that resumed during that recovery was still replaced**, if it answered only through ZooKeeper. The node now polls it once more afterwards
  (`SnapshotScenarioTest.nodeOnACurrentSnapshotDoesNotReplaceMembersThatHaveResumed`, which failed before).
- **Options for the rest.** Removing the shorter wait would only move the boundary from a pause of 2 s to one of 6 s, and bring back the calls of 40 s. Verifying all positions at every start would keep the whole cluster
  down for one damaged container, and add a recovery of each container to the start. The case is [indistinguishable from a lost tail](../decisions/witness.md#what-remains), so it is in the fault model.
  We had assumed that the two stores then cannot be joined. They can, since each container is ahead in only one of them; a test of `SnapshotScenarioTest` follows the documented steps.
- **Successive crashes.** The logs of a model tester's calls of 44 s show the same sum. All three nodes were killed, then the first to serve, then all three
  again. Each restart took 5 to 8 s to reach ZooKeeper, and 10 to 12 s more until the election: once while 40% of the store's requests failed, and once with a bucket down.
  In 48 simulated runs with five successive crashes, power losses or pauses among six nodes, no call took 10 s.
- **A silent bucket.** In `verify buckets`, all nodes restart while a log bucket gives no answer. A founder waited 2 s for its settings, warmed up, and waited 4 s for its owner record.
  Both timeouts now overlap the warm-up. On four busy cores without an AOT cache, the longest call of that restart fell from 23.1 and 25.5 s to 20.8, 21.9 and at most 22.3 s, under varying load. About 12 s of the rest
  are the JVM's start and the warm-up, 2 s the wait for former members, and 2 to 4 s the takeovers.
- **Tests.** `BucketOwnershipTest.timeoutOfASilentBucketOverlapsTheWarmUp`. In `FailoverScenarioTest`: `callIsServedWithinTheBoundAlthoughRestartedNodesPause`, 
  `callIsServedWithinTheBoundAlthoughManyRestartedNodesPause` and `nodeThatReachesMembersOnlyThroughZooKeeperDoesNotBecomeTheBootstrapNode`.
