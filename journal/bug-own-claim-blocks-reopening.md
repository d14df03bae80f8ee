# Without ZooKeeper, an owner's failed claim blocks its reopening (open)

- **Found by** an independent model tester of the core.
- **Symptom.** While ZooKeeper was down, one log PUT and then journal slot 1 of the reopened epoch got a 403. The container stayed closed until ZooKeeper returned.
- **Cause.** Without ZooKeeper, `ContainerSupervisor` retries only if no epoch follows the last one that it has served. Its own unconfirmed claim is such an epoch.
- **Rejected, and not built.** Ignoring a claim with the node's own id would let a replaced process of that id fence its successor at every retry.
  A fix needs the attempt ids of failed instances, which they do not report.
- **Test.** `FailoverScenarioTest.ownerReopensWithoutZooKeeper`, an expected failure if the first claim fails.
