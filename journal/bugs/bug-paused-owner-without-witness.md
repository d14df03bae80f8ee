# A paused owner without ZooKeeper acknowledged appends after the loss of its seals and fences

- **Found by** the developers' [fault model](../decisions/witness.md#what-remains). An independent model tester [refuted](claimed-impossible-review.md) the claim that it has no fix.
- **Symptom.** The owner resumed after a takeover, and its appends were acknowledged and lost.
- **Cause.** It committed without the witness while ZooKeeper was unreachable, and the store no longer had what fenced it.
- **Fix.** [Its peers replace the witness](../decisions/witness-peers.md). After a pause it needs ZooKeeper or a quorum of them. Without peers it probes the next epoch's record.
- **Tests.** `WitnessedTakeoverTest.pausedOwnerWithoutTheWitnessAcknowledgesNothingAfterTheLossOfItsSealsAndFences` and the tests of rollbacks beside it, `WitnessScenarioTest`, `model/witness_peers.pml` and its mutants.
- **Still open.** A node that was not paused, reaches neither ZooKeeper nor a peer, and whose store has lost every object of the takeover, gets the same responses as the survivor of two nodes during an outage of ZooKeeper.
  That survivor must serve. The expected failure is `WitnessedTakeoverTest.isolatedOwnerAcknowledgesNothingAfterARollbackOfTheTakeover`.
