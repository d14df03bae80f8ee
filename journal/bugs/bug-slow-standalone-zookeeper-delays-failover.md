# With a slow standalone ZooKeeper, a failover can repeat or take over 20 s (open)

- **Found by** the cluster simulation, with more seeds than its tests had. A [review](../experiments/changed-checks-format-11.md) then found that no test showed it.
- **Symptom.** One of three nodes crashes while each sync takes seconds. A second node loses its containers, or a container has no serving owner after 20 s.
- **Cause.** A standalone server queues reads behind every sync, so [the second connection](bug-slow-zookeeper-repeats-failovers.md#the-rest-reads-waited-behind-writes) does not protect them.
- **Workaround.** Run an ensemble of three.
- **Test.** `FailoverScenarioTest.everyCrashWithSlowStandaloneZooKeeperIsRecoveredInTime`, an expected failure. In each of its 32 runs, the simulation's invariants must hold and every container must serve after 60 s.

| Sync, s | Failing seeds among 0 to 11, in format 11 | Failure |
|---|---|---|
| 2.5 | 3, 7, 8 | Two failovers instead of one |
| 3.5 | 0, 3, 4, 5, 7, 11 | A container does not serve after 20 s |

At 7e32b771, the test with 3.5 s required seed 0 to pass. The failing seeds vary with the control plane's timing, so one seed proves no regression.

## Attempts

In the traces at 2.5 s, an idle member does not know that ZooKeeper is slow. Its first write delays its own pings, so it reports ZooKeeper as unreachable after 1.8 s, and loses its role or its new containers.
In seed 0 at 3.5 s, the container serves 11 s after the crash, but the assignment records that only after 21 s, behind other writes.

| Change | Failing seeds of 24 at 2.5 s | At 3.5 s |
|---|---:|---:|
| None | 7 | 13 |
| A member tolerates 6 s of silence while it writes the assignment | 6 | 11 |
| Also while it writes a revocation | 2 | 11 |

Neither was kept. The second is incomplete, and a controller or contender whose server dies during a write would be replaced after 4 s instead of 1.8 s, also with a fast ensemble.
[The replacement of a silent connection](bug-silent-second-connection-delays-failover.md) cannot help, since these connections answer in order. The simulation does not model it.

## Tests that depended on their seeds

Two tests required that seeds 0 to 2 pass at 2.5 s, and seeds 1 and 2 at 3.5 s. A change of timing would have failed one of them with a probability of over 90%.
The expected failure therefore also requires the same numbers of passing seeds, among 16. That alone is weaker for a single seed, so a [review](../experiments/changed-checks-format-12.md) restored both tests.
Each rule was removed in turn:

| Removed rule | Result |
|---|---|
| The longer silence of a slow ZooKeeper | No seed of 12 passes at either delay |
| The longer timeout of a takeover | 8 and 4 of 12 still pass. The new `slowZooKeeperExtendsTheTimeoutOfATakeover` fails for each of its seeds |
