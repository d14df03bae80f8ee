# No failover while ZooKeeper connections kept breaking

- **Found by** an independent model tester that adapted other systems' failures.
- **Symptom.** One of two nodes crashed while half of the ZooKeeper writes lost their connection. Appends waited until that fault ended.
- **Cause.** The survivor needed ten consecutive unanswered polls through ZooKeeper. Each poll was a write, and each failed one restarted the count.
- **First fix, insufficient.** A failed poll restarts the count only once after each answer of the peer. The script still failed in 5 of 6 runs, with
  appends of 32 to 76 s, because the polls' own writes kept breaking the connection.
- **Fix.** A poll writes only if the peer's registration exists. Once a crashed peer's session has expired, polls are reads.
- **Regression.** The witness shares the session, and the survivor's own commits break each new connection within about 200 ms. Ten polls then took over a minute: appends
  waited 76, 78 and 76 s in a fault of 75 s. A refused peer without a registration now fails after one poll, which is a single read. Appends then waited 17, 19 and 44 s on a loaded
  machine, so the bound of 30 s still does not always hold. The claim and the takeovers need requests on the same connection; a session of its own for the witness was not tried.
- **Third fix.** Each connection lasted about 0.25 s of a cycle of 1.8 s, and the poll and the claim waited for a tick within it. With a single server, ZooKeeper's client sleeps 1 s before
  each reconnection, besides its random delay of up to 1 s. The first attempt after a lost connection now omits that second, and a new connection repeats failed polls and the claim at once.
  The table has the longest append of each run, on four cores with three to five runs at a time. A session of its own for the witness would change what a takeover may conclude from a read, and was not needed.
- **Cost.** One more read in each poll. A peer without direct links that reconnects late after two ZooKeeper outages in a row can be failed over.
- **Tests.** `FailureDetectorTest.oneSuccessfulPollFailsOnlyRefusedPeerWithoutRegistration`, `FailureDetectorTest.unstableZooKeeperConnectionFailsOnlyPeerThatDoesNotAnswer`, and
  `FailoverScenarioTest.lastNodeTakesOverAlthoughEachZooKeeperWriteBreaksItsConnection`: 11 s, against over 90 s without the fix. For the third fix,
  `ServerTrackerTest.spinDelayAppliesOnlyAfterFailedAttempt` and `FailureDetectorTest.onlyFailedPollIsRepeatedBeforeNextTick`.

| Build | Longest append of each run, s |
|---|---|
| Before the third fix | 16.8, 21.0, 45.6 |
| Without the sleep of 1 s | 6.8, 8.1, 11.3, 15.1, 16.6 |
| Also with the immediate repetition | 8.4, 9.3, 9.9, 11.5, 11.6 |
| The same at 5304afe7 | 8.7, 9.7, 9.9 |

**Fourth fix.** Writes now [have a connection of their own](bug-slow-zookeeper-repeats-failovers.md#the-rest-reads-waited-behind-writes), so they no longer break the one that carries reads and watches.
The longest append was 13.1 s before and 9.3 s with it, in one run each. The proxy dropped 109 and 607 responses.
