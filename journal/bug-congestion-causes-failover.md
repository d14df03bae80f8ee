# Congestion fails healthy nodes over (open)

- **Found by** the model developers, with `testing/harness/congested-network`.
- **Symptom.** While connections between all nodes stall for up to 3 s, some nodes are failed over, which adds load.
- **Cause.** Two monitors that lose a node at the same time count as two sources, even if it answers through ZooKeeper. [Damping](congestion.md)
  starts only after such false suspicions. The failovers of the harness's `slow-bucket` scenario were not traced, and the test does not cover them.
- **Tried.** No fix. If an answer through ZooKeeper overruled two monitors, a node that nobody else reaches would keep its containers for longer.
- **Test.** `FailoverScenarioTest.congestionOfAllPeerLinksFailsNoNodeOver`, an expected failure.
