# Congestion failed healthy nodes over

- **Found by** the model developers, with `testing/harness/congested-network`.
- **Symptom.** While connections between all nodes stalled for up to 3 s, some nodes were failed over, which added load.
- **Cause.** Two monitors that lost a node at the same time counted as two sources, even if it answered through ZooKeeper. And a monitor tried a new
  connection only at the tick of its verdict, so in the simulation the node was live again milliseconds after its failover.
- **Fix.** An answer through ZooKeeper overrules two monitors for 6 s of silence. The new connection opens after 1.2 s, before the verdict at 2 s.
- **First attempt.** The first change alone did not pass the test, whose stalls hit the connections to ZooKeeper too.
- **Cost.** A node that silently loses all peers, but not ZooKeeper, fails over after 6 s instead of 2 s. The longest request in 220 simulated partitions
  took 5.7 s. A silence of 1.2 to 2 s now costs each monitor a connection.
- **Limit.** A node that answers neither on a new connection nor through ZooKeeper for 2 s cannot be told from a paused one. It fails over until
  [damping](congestion.md) starts. The harness was not run again, and the failovers of its `slow-bucket` scenario were not traced.
- **Tests.** In `FailoverScenarioTest`: `congestionOfAllPeerLinksFailsNoNodeOver` and `nodeThatAnswersThroughZooKeeperIsFailedOverOnlyAfterALongStall`.
