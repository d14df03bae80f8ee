# Congestion fails healthy nodes over

- **Found by** the model developers, with `testing/harness/congested-network`.
- **Symptom.** While connections between all nodes stall for up to 3 s, some nodes are failed over, which adds load.
- **Cause.** Two monitors that lose a node at the same time count as two sources, even if it answers through ZooKeeper. [Damping](../decisions/congestion.md)
  starts only after such false suspicions. The failovers of the harness's `slow-bucket` scenario were not traced, and the test does not cover them.
- **Tried.** In commit 4087b16e, an answer through ZooKeeper overruled two monitors for 6 s, and a monitor reconnected after 1.2 s. Together they passed the test,
  and a real packet loss of 3 s caused no failover. But a node that had lost only its peers failed over after 6 s instead of the documented 2 s, which
  `FailureDetectorTest` checks. It was undone.
- **Fix.** A monitor reconnects after 1.2 s. An answer through ZooKeeper overrules two silent streams only if its author hears some peer, so a node that
  has lost all peers still fails over after 2 s. While the [probes](../decisions/active-probes.md) of most nodes are slow, any failover for silence waits 15 s.
- **Tests.** `FailoverScenarioTest.congestionOfAllPeerLinksFailsNoNodeOver` and `FailureDetectorTest.peerThatAnswersRelayAndHearsAnotherOutlastsTwoSilentStreams`.
