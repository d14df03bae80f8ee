# No takeover while ZooKeeper is down (open)

- **Found by** `verify faults`.
- **Symptom.** The containers of an owner that fails during an outage of ZooKeeper are unavailable until that outage ends.
- **Cause.** Only the controller assigns containers, by writing the assignment to ZooKeeper.
- **Considered, not built.** Fencing would keep a takeover without ZooKeeper safe, but no small change provides one. ZooKeeper is the second source that
  tells a failed owner from a partitioned observer, so two sides would fence each other in turn. Routes and handoffs follow the assignment, and the check
  for store copies relies on the positions in it. A fix needs a second assignment in the store, and a rule that merges the two.
- **Test.** `ClusterSimulationTest.crashedOwnerIsFailedOverWhileZooKeeperIsDown`, an expected failure.
