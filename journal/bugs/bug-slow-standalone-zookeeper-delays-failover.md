# With a slow standalone ZooKeeper, a failover can repeat or take over 20 s (open)

- **Found by** the cluster simulation, with more seeds than its tests had. A [review](../experiments/changed-checks-format-11.md) then found that no test showed it.
- **Symptom.** One of three nodes crashes while each sync takes seconds. A second node loses its containers, or a container has no serving owner after 20 s.
- **Cause.** A standalone server queues reads behind every sync, so [the second connection](bug-slow-zookeeper-repeats-failovers.md#the-rest-reads-waited-behind-writes) does not protect them.
- **Workaround.** Run an ensemble of three.
- **Test.** `FailoverScenarioTest.everyCrashWithSlowStandaloneZooKeeperIsRecoveredInTime`, an expected failure. Each of its runs must still satisfy the simulation's invariants.

| Sync, s | Failing seeds among 0 to 11, in format 11 | Failure |
|---|---|---|
| 2.5 | 3, 7, 8 | Two failovers instead of one |
| 3.5 | 0, 3, 4, 5, 7, 11 | A container does not serve after 20 s |

At 7e32b771, the test with 3.5 s required seed 0 to pass. The failing seeds vary with the control plane's timing, so one seed proves no regression.
