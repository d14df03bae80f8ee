# A node that pauses during an outage of ZooKeeper waits for its peers (open)

- **Found by** an independent model tester. It is the remainder of [the reduced availability](bug-peer-witness-reduced-availability.md).
- **Symptom.** ZooKeeper is down, a node pauses for over 1 s, and a quorum of its peers does not answer. It serves nothing until ZooKeeper or the peers return. No data is lost.
- **Cause.** The node receives the same responses as a paused owner whose takeover the store has lost: silence from ZooKeeper and the peers, and no trace in the store.
- **Attempt.** Serving after a probe of the next epoch is the mutant `paused-owner-without-quorum`. It violates `model/witness_peers.pml`, and acknowledges a lost append in
  `WitnessedTakeoverTest.ownerWithoutTheWitnessAcknowledgesNothingAfterARollbackOfTheTakeover`. An outage that the node saw before its pause proves nothing either, since other nodes may reach ZooKeeper.
- **Workaround.** Run an ensemble of three.
- **Test.** `WitnessedTakeoverTest.ownerThatPausesDuringAnOutageOfTheWitnessAndOfAllPeersServes` is expected to fail.
