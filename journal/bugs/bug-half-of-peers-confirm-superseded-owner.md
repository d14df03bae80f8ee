# Half of all peers confirmed a superseded owner

- **Found by** adding the rule of [an earlier fix](bug-peer-witness-reduced-availability.md) to `model/witness_peers.pml`, and confirmed with simulated containers.
- **Symptom.** In a cluster of nine or more, an owner pauses and is taken over. The store loses every object of the takeover, and the owner reaches neither ZooKeeper nor the
  contender and the first peers. The other peers confirm its claim, and it acknowledges an append at an offset that its successor may have used.
- **Cause.** The rule assumed that every peer knows a takeover from its copy of the assignment. That copy has a successor's position only after a later write of the controller, and
  only in peers that reach ZooKeeper. So only the contender and three of the first four members are certain to know.
- **Fix.** The half must include two of the first four peers, or omit at most three peers. Up to eight nodes, every half does.
- **Rejected without a measurement.** A revocation in half of all peers. A cold start of 60 nodes and 1,024 containers would make 60,000 requests, over a connection between every two nodes.
- **Cost.** With nine or more nodes, a node that pauses during an outage of ZooKeeper [waits](bug-paused-node-waits-for-peers.md) if three of its first four peers and one further peer are down.
- **Limit.** The model assumes that owner and contender list the same members, and that no peer restarts.
- **Tests.** `WitnessedTakeoverTest.halfOfThePeersDoesNotConfirmAPausedOwnerUnlessOneHasTheRevocation`, `PeerQuorumTest`, and the mutant `any-half-of-peers-confirms`.
