# A route from an assignment that ZooKeeper lost hides the real owner

- **Found by** seed 387 of the cluster simulation, after the [probes](../decisions/active-probes.md) had changed every seed's schedule.
- **Symptom.** A client's calls to one container never ended, although its owner served.
- **Cause.** ZooKeeper lost its data. A node with an old copy of the assignment restored that, failed a container over to itself at epoch 4, and published the
  route. A node with a newer copy then restored that one, in which the owner served epoch 3. Clients keep the route with the highest epoch.
  The report `STOPPED` covered only an epoch that the node had already claimed.
- **Fix.** Every node that sees an epoch fall in the assignment reports the higher one as `STOPPED`, so the owner reopens above it.
- **If all such nodes stop before they report,** only the client knows the route. The Java client now returns to the older route once the newer one's node has left the cluster, or has twice redirected to it, as a restarted
  process does. A wrong return costs one redirect. Earlier clients still need a restart. Two tests of `RoutingFailoverTest`, `returnsToOlderEpoch...`, hang without it.
- **Test.** `DiscardedRoutesTest`. The seed passed with this fix alone.

**A first version was undone.** It returned to the last superseded route whenever the failed address was not in the list of live nodes. That also applied to a proxy or a new node,
and so replaced forwarding with calls to the former owner (`OwnerPathTest`, `FailureIsolationTest`). It also had one list for both watches, so the first update of a late watch could undo the other's.

**The second version** keeps the routes and the live nodes of each watch. After a failure at an address that was once listed, it adopts the serving route of a watch that is not stale and no longer lists that address.
In an ordinary failover that watch has the failed node's route too, so nothing changes (`ordinaryFailoverDoesNotReturnToTheFormerOwner`).
An address that no update has ever listed still keeps its route. That needs a redirect to a node that had joined only the lost assignment, and a client that watched no node with that assignment.
