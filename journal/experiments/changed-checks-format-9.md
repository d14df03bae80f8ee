# Review of the checks that changed with format 9

A model reviewer, which wrote none of the code, compared these checks with e891dd9d and 1519fd35. It did not run the whole CI. **No assertion was removed. One pinned latency has doubled on purpose, and one timeout is longer.**

| Commit | Check | Verdict |
|---|---|---|
| c12beda8 | Scripted cluster scenarios | Stricter. Every script now ends with all invariants. The three permitted exceptions and the segment that omits its final read are in scripts that checked no invariant before |
| 46292510 | The CI's phases | Equal selection, and stricter on classes that do not run. See below |
| a17bd90a | `FenceLeaseTest` | Changed, not loosened: a commit without the witness must take 160 to 170 ms instead of 80 to 90, with three reads instead of two. The tolerances and the bound with the witness are the same. The figure records a real cost of the fix |
| a17bd90a | The container simulation's faults | Stricter for a lost last chunk, which now gets no hint under a failing witness. Such a seed has no later rollback of the witness, so it no longer tests that sequence. Seeds with an earlier rollback keep the hint |
| a17bd90a | `ack-out-of-order`, `fallback-without-journal` | The first still removes the same condition, and the second is new. Both are caught: the first at seed 68, by unanswered requests rather than by a lost append, and the second by `WitnessedTakeoverTest` |
| 02271885 | `KafkaMemoryTest` | Stricter: any error before 2 s fails it again, including one from the set-up |
| 02271885 | `ListenerMemoryTest` | Equal. A connection's charge fell from 64 to 28 KiB, so 1,200 instead of 1,050 are needed to fill the budget. The limit stays 50 above that count, so the evictions still come from the budget |
| fb702dae | Both memory tests | Not changed by this commit |

## A lost append is detected

In a broken build, the owner acknowledged a writer's second append without applying it. All six seeds of `ZoneScenarioTest` failed. The trace that was read shows the script's own assertions passing, and `AppendsAreStoredExactlyOnce` reporting the append.
The appends of `WitnessScenarioTest`, `ClockStepTest` and one helper of `SnapshotScenarioTest` are still not recorded, so only those scripts' own assertions cover them.

## The CI

- The selections cover every test class of `core`, `repair`, `server` and `testing/containers`, and the other modules run as before. The 2,000 and 1,000 seeds, the pause stride and the fork count are the same.
  `ClusterSimulationTest` runs once instead of twice, and its default seeds are among the 1,000. Only a test of `objectstore` uses the external store, and still gets it.
- The script's functions were run with stub jobs. A failure in the middle of a job and a class without a report each give status 1.
- **Gaps.** A class whose tests are all skipped counts as run. The job of the other modules has no check of reports, but selects no classes either.
- **Timeouts.** A method of `ClusterSimulationTest` may take 1,800 s instead of 300, and its JVM 2,400 s instead of 1,800. Those of the container simulation are shorter. They bound no behavior of the product.
- The commit also reformats sources in `core`, without a change of behavior.

## Two tests that were changed after they failed

Both were judged by reading, and the verdicts agree with the [earlier review](changed-checks-0.3.md).

- **`ListenerMemoryTest.largeGrpcAppendsWaitForMemory`: accepted as a test of the eviction rules, but weaker in one respect.** Its assertions are the same. Its clock advances only with the bytes sent, so it cannot show that a paused or busy node evicts healthy uploads, which is why it failed.
  That defect is a listed known issue, and has no test. 02271885 fixes it for Kafka connections only, with `StallMonitor`.
- **`KafkaFailoverTest`: accepted.** The faults, the assertions and the timeout are the same, and an exit of the consumer now fails the test at once. It no longer covers a consumer that starts during a fault, where `kcat` gives up by itself after 5 s. The `kcat` producer has no such wait of its own.

## Three tests that 8af81067 changed

A model reviewer, which wrote none of the change, ran each old and new test on bdc27ada, and the old ones on the parent of 8af81067. It accepts all three changes.

| Test | Old test on the parent | Old test on bdc27ada | New test on bdc27ada |
|---|---|---|---|
| `PrefixTest.scansAreLimitedAndSharedBetweenTenants` | Fails 14 of 300 seeds | Fails 17 | Fails none |
| `DamagedObjectTest.requestsDirectlyAfterARestoreSucceed` | Fails 17 of 300 seeds | Fails 18 | Fails none |
| `FailoverScenarioTest.repeatedCrashesOfAllNodesDelayACallByOneStartAfterTheLast` | Four crashes take 31.7 s, five 38.5 s | Four take 29.6 s | Five take 36.4 s |

- **`PrefixTest`: the old test was wrong, and the new one is as strict.** It took the order in which scans charge their state for the order of their permits, which the scheduler decides when scans take no
  simulated time. The assertions are unchanged. A mutant that gives all tenants one queue of permits fails the new test on all 300 seeds, and the old one on 294.
- **`DamagedObjectTest`: the old test was wrong, and the new one is as strict.** The takeover first fails after 10 to 12 s, so the restore could fall within the 90 s in which a mutation gets a retryable error
  ([documented](../../docs/api.md)). Every failure was that `UNAVAILABLE` of the append, and no query failed. The assertions are unchanged, and the new test also needs the state `DAMAGED`.
  Its wait for that state has no timeout of its own, and should get one.
- **`FailoverScenarioTest`: the old test was fragile rather than wrong, and the new one is as strict.** It expected a failure with a margin of 1.7 s, and reported a fix when four crashes became 2.1 s faster.
  The bug remains: five crashes exceed the bound of 30 s, and a single crash takes as long as before (10.7 s against 10.8 s). The assertion that delays do not add up still uses four crashes.
  The reviewer did not trace the 2.1 s to the schedule. Five crashes span 28 s before the last restart, so a faster start is unlikely ever to make the expected failure pass; it now only records the limit.

## Other changed tests

Each was judged by reading, by a model that did not write the change.

| Test | Verdict |
|---|---|
| `ContainerSimulationTest.seedReplaysExactly` | Equal. Seed 1 came to have no response, so it compares seeds from 1 on until five have had one. Why that seed has none was not traced; it passes every invariant |
| `ConnectionLimitTest` | Equal. It relied on the timer that gave a silent connection to gRPC, and now sends the preface |
| `BackupEndToEndTest`, `KafkaRestoreTest`, `BackupTest`, `BackupSimulation` | Equal or stricter. They permit the takeover of a repository, which is now refused by default |
| `BulkCommandEndToEndTest` | Changed with the behavior: a repeated export of identical files succeeds, and different ones still fail |
| `KafkaNodeTest`'s native append | It was looser, since the errors on the wire went unchecked. `KafkaDamageTest` checks them again |
