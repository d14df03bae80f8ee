# No failover while ZooKeeper connections kept breaking (partly open)

- **Found by** an independent model tester that adapted other systems' failures.
- **Symptom.** One of two nodes crashed while half of the ZooKeeper writes lost their connection. Appends waited until that fault ended.
- **Cause.** The survivor needed ten consecutive unanswered polls through ZooKeeper, and each failed poll restarted the count.
- **Fix.** A failed poll restarts the count only once after each answer of the peer.
- **Still open.** The original script still failed in 5 of 6 runs, with appends of 32 to 76 s. By the code and the logs, each poll's write breaks the
  connection again, so about one poll completes in 2 s, and the claim and the assignment need further writes. No test shows this.
- **Cost.** A peer without direct links that reconnects late after two ZooKeeper outages in a row can be failed over.
- **Test.** `FailureDetectorTest.unstableZooKeeperConnectionFailsOnlyPeerThatDoesNotAnswer`.
