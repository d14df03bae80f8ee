# No failover while ZooKeeper connections kept breaking

- **Found by** an independent model tester that adapted other systems' failures.
- **Symptom.** One of two nodes crashed while half of the ZooKeeper writes lost their connection. Appends waited until that fault ended.
- **Cause.** The survivor needed ten consecutive unanswered polls through ZooKeeper. Each poll was a write, and each failed one restarted the count.
- **First fix, insufficient.** A failed poll restarts the count only once after each answer of the peer. The script still failed in 5 of 6 runs, with
  appends of 32 to 76 s, because the polls' own writes kept breaking the connection.
- **Fix.** A poll writes only if the peer's registration exists. Once a crashed peer's session has expired, polls are reads.
- **Cost.** One more read in each poll. A peer without direct links that reconnects late after two ZooKeeper outages in a row can be failed over.
- **Tests.** `FailureDetectorTest.unstableZooKeeperConnectionFailsOnlyPeerThatDoesNotAnswer`, and
  `FailoverScenarioTest.lastNodeTakesOverAlthoughEachZooKeeperWriteBreaksItsConnection`: 11 s, against over 90 s without the fix.
