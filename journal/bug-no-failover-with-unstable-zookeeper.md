# No failover while ZooKeeper connections kept breaking

- **Found by** an independent model tester that adapted other systems' failures.
- **Symptom.** One of two nodes crashed while half of the ZooKeeper writes lost their connection. Appends waited until that fault ended.
- **Cause.** The survivor needed ten consecutive unanswered polls through ZooKeeper, and each failed poll restarted the count.
- **Fix.** A failed poll restarts the count only once after each answer of the peer.
- **Cost.** A peer without direct links that reconnects late after two ZooKeeper outages in a row can be failed over.
- **Test.** `FailureDetectorTest.unstableZooKeeperConnectionFailsOnlyPeerThatDoesNotAnswer`.
