# A failover chose a node without ZooKeeper

- **Found by** a model reviewer of the checks, who removed an exemption from the cluster simulation.
- **Symptom.** The controller lost ZooKeeper, and another node crashed. The successor gave containers to the old controller, which could not
  learn of them, and moved them again up to 1.2 s later. 17 of 200 seeds failed.
- **Causes.** A controller resigned at its first failed write, but reported ZooKeeper as unreachable only after 1.8 s. And a handoff's target
  succeeded a failed owner even if it had reported that.
- **Fix.** A failed write together with a lost connection is reported at once. Such a target is cleared when the owner fails.
- **Not fixable.** Two cases need the second move, so the simulation permits exactly these: the controller's own last write applies without a
  response, or it must reopen a container because a handoff's target has crashed.
- **Tests.** `HealthyNodesAreNotFailedOver` under `CRASH_WITH_CONTROLLER_WITHOUT_ZOOKEEPER`, and
  `ControllerTest.targetWithoutZooKeeperDoesNotSucceedFailedOwner`.
