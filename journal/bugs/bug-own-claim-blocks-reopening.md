# Without ZooKeeper, an owner's failed claim blocked its reopening

- **Found by** an independent model tester of the core.
- **Symptom.** While ZooKeeper was down, one log PUT and then journal slot 1 of the reopened epoch got a 403. The container stayed closed until ZooKeeper returned.
- **Cause.** Without ZooKeeper, `ContainerSupervisor` retried only if no epoch followed the last one that it has served. Its own unconfirmed claim is such an epoch.
- **Rejected, and not built.** Ignoring a claim with the node's own id would let a replaced process of that id fence its successor at every retry.
- **Fix.** The attempt ids of one process share a random high half, so it recognizes its claims without any state. The probe skips them, and their revocation needs no witness.
- **Test.** `FailoverScenarioTest.ownerReopensWithoutZooKeeper`, and `EpochTransitionTest.laterEpochCountsOnlyIfAnotherProcessHasClaimedIt`.
