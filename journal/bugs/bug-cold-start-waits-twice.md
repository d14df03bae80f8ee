# A start with an empty ZooKeeper waited twice

- **Found by** the cluster simulation in CI.
- **Symptom.** After all nodes had stopped and ZooKeeper had lost its data, appends resumed more than 10 s after the restart.
- **Cause.** The nodes waited 5 s for another cluster to refuse their request for the store. Only then did they register, and the controller
  waited another 2 s for further nodes.
- **Fix.** A node registers while it waits for the store, but sends no heartbeat. A cold start ends once no process has registered for 2 s and all are live.
- **Cost.** None. Such a start is about 2 s shorter.
- **Test.** `ClusterSimulationTest.invariantsHoldAfterLossOfAllNodesAndZooKeeperData`, and `ControllerTest`.
