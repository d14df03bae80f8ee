# A new controller restarted the timeouts of a lost zone (fixed)

- **Found by** [runs 5 and 6 on separate machines](../experiments/vehicles-on-machines.md#runs-5-and-6-at-f0bfdfae), whose logs are lost.
- **Symptom.** The controller's zone and one ZooKeeper server were cut off. The controller was replaced after 3 s, and the zone's other nodes 5 to 6 s after that.
- **Cause.** A standby whose ZooKeeper server is in the lost zone needs 4 to 5 s to reconnect. If both standbys do, or the other is a few ticks late, an ordinary node claims the role.
  That node has monitored only the controller and the standbys, and gave every other member 5 s for its first heartbeat, although the standbys' heartbeats listed them as lost.
- **Wrong guesses.** The delay equals the expiry of the sessions only by chance. Neither the rule for shared faults nor an election in ZooKeeper is needed to reproduce it.
- **Fix.** The controller counts a member from which it has had no heartbeat as lost if another monitor reports that. The remaining 0.8 s of the timeout and a second source are still required.
- **Rejected.** The same on a standby: its adopted loss would confirm the controller's own, which is one source counted twice.
- **Tests.** `LargeClusterTest.silentZoneFailsOverWithinFiveSecondsAlthoughStandbysLoseZooKeeper` and `FailureDetectorTest.newPeerContinuesTimeoutOfAnotherMonitorUnlessItAnswers`.

| Both standbys lose ZooKeeper with the zone | Before | After |
|---|---|---|
| Simulation of 15 nodes, three seeds: time until all containers serve | 8.1, 7.9 and 8.1 s | 4.0, 3.7 and 3.9 s |
| Nine processes and three ZooKeeper servers, with SIGSTOP, one run each: the other nodes' failover after the controller's | 5.4 s | 0.7 s |
| The same: longest append | 8.9 s | 3.1 s |
| The same, if the lost server is ZooKeeper's leader | Not run | 7.3 s |

In the last row, the followers wait 5 s for their leader, which is `syncLimit`. A lower limit would turn a slow disk sync into an election, and was not tried.
