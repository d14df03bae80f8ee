# No takeover while ZooKeeper is down (open)

- **Found by** `verify faults`.
- **Symptom.** The containers of an owner that fails during an outage of ZooKeeper are unavailable until that outage ends.
- **Cause.** Only the controller assigns containers, by writing the assignment to ZooKeeper.
- **Tried.** No fix yet.
- **Test.** `ClusterSimulationTest.crashedOwnerIsFailedOverWhileZooKeeperIsDown`, an expected failure.
