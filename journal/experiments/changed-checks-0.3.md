# Review of the checks that changed for version 0.3.0

A language model that wrote none of the changes compared all tests, models, mutants and CI scripts of d2f7c6d8 with those of 0c6bee8d. It also reviewed
810b5845 and the test of an owner's failed claim, which are older. No test was deleted or disabled. A row without a run was judged by reading.

## Looser

| Check | Change | Assessment |
|---|---|---|
| `ThreeYears`, objects (15a005a4) | The limit of 5% omits permanent objects, which get their own limit of 8 for each epoch | Accepted. It followed a failure. The total count of the slow scenario grows by 13.5% in three days, and now passes. That growth is documented, and the test's 67 takeovers a day cause it |
| `KafkaFailoverTest.retryIsRecognizedAfterLaterBatchesAtTheNextLeader`, new in this range | Its producer first connects to all nodes, and has a longer reconnection backoff | Accepted. It followed a failure, and the assertions are the same. The omitted case, a producer whose only connection is to a paused node, is [documented](../../docs/kafka.md#client-settings) |
| `KafkaMemoryTest.producersWaitForTheBudgetsAndKeepTheirConnections`, new in this range | It reads the end offset instead of producing one more batch | Accepted. It followed a failure. It still excludes a duplicate, but no longer shows that a new producer is served afterwards |

## The three-year runs

The check changed twice, each time after a failure. b7b9d196 averages garbage over every tick, limits the age of a mark, and returns the slow scenario to scale 512.
The unmodified product then failed on objects. 15a005a4 separates the permanent objects, and compares windows of three days in a run of 13 years.

Each row is one run of `three-years-slow`, with the ratio of its last two windows. A bold figure exceeds its limit. The test stops at the first, so later ones are computed from its series.

| Check | Product | Objects (1.05) | Garbage (1.10) | Oldest mark (180 s) | Result |
|---|---|---:|---:|---:|---|
| b7b9d196 | Unmodified | **1.096** | 0.89 | 25 s | Fails |
| b7b9d196 | The collector skips 1 in 5,000 marks | **1.06** | **1.15** | **89 h** | Fails |
| b7b9d196 | The collector's interval grows with the epoch | 0.97 | **1.18** | 57 s | Fails |
| 15a005a4 | Unmodified | 0.99 | 1.06 | 28 s | Passes |
| 15a005a4 | The collector's interval grows with the epoch | **1.057** | **1.31** | 121 s | Fails |
| 15a005a4 | 1 in 67 segment chunks is never deleted | **1.149** | **1.17** | 28 s | Fails |
| 15a005a4 | Two log chunks of each epoch are never deleted | **1.148** | **1.22** | 30 s | Fails; also has 5,607 permanent objects, against a limit of 4,992 |

- The average and the longer windows are stricter than what they replace: the same limits now apply to three times the period.
- Windows of one day were too short. In the unmodified run, the garbage of the two days before the last had a ratio of 1.28.
- The run has one seed, and its garbage is 4 points below the limit, so an unrelated change may fail it. The typical and the hottest scenario keep windows of one day, and were not run here.

## Other changes after a failure

| Check | Verdict | Evidence |
|---|---|---|
| `WriteSetTest`'s fixture holds the journal during its last two appends | Equal | It still asserts that no record covers those slots. The mutant `seal-outside-write-set` fails 4 of its 14 tests, and `emptied-member-ends-log` one |
| `ListenerMemoryTest` | Stricter | It keeps its limit, and adds one on the exact peak |
| `RepairConcurrencyTest.repairOverwritesNoCommittedSlot` fixes the store's latency (810b5845) | Equal, but weak | Without the change, the append of its second case is fenced before any assertion. See below |
| `FailoverScenarioTest.ownerReopensWithoutZooKeeper` (8078d4ae, efa1ff60) | Stricter | It rejects every log PUT instead of one, and an expected failure became an assertion. It fails if the probe or the revocation ignores an own claim. `EpochTransitionTest` fails if `AttemptIds` accepts every claim |

**The repair test no longer guards the rule that it was written for.** It passes if `SurvivingSlots` seals a log slot without reading it after the fence. A repair now fences in
`HistoryBoundary` before it lists the slots, so the commit is already in that listing. The test fails if that earlier fence is removed too. 810b5845 is not the cause: without it, the first case also passes when only the read is removed.

**The limit of the own-claim rule had no aimed test.** If `Takeover` took every claim for its own, a former owner would seal another process's epoch without the witness. The 72 tests of the witness,
of transitions and of blocked containers passed on that. `WitnessedTakeoverTest` now has the case, and the mutant is `any-claim-is-own`. The change of that rule touched no Spin model.

## Two tests that failed in CI

800b3eaa changed both after their failure. A second language model, which wrote none of the code, reviewed it on shared cores.

### `ListenerMemoryTest.largeGrpcAppendsWaitForMemory`

The test's clock now advances with the bytes that it has sent. **The failure is no regression, and the test is stricter on the eviction rules. But the old test was only partly wrong, and the new one no longer shows a limit of the product.**

Each cell has the failed runs of all runs. The earlier code is the release with the budgets and the socket read allocator of d2f7c6d8, so without 79307af4 and d7680075. A starved run shares one core with three busy loops.

| Code and condition | System clock | New clock |
|---|---:|---:|
| Release | 0 of 2 | 0 of 27 |
| Release, with a SIGSTOP of 300 ms | 0 of 2 | |
| Release, with a SIGSTOP of 600 ms | 3 of 3 | 0 of 3 |
| Release, starved | 2 of 12 | 0 of 12 |
| Earlier code, beside a cluster and two other test JVMs on four cores | 2 of 2 | |
| Earlier code, with a SIGSTOP of 600 ms | 3 of 3 | |
| Earlier code, starved | 5 of 12 | 0 of 12 |
| Mutant: waiting accounts can be evicted | 3 of 3 | 3 of 3 |
| Mutant: large messages reserve nothing | 3 of 3 | 3 of 3 |
| Mutant: a granted reservation is no progress | 3 of 3 | 3 of 3 |
| Mutant: a received frame is no progress | **0 of 3** | 3 of 3 |

**A pause of the whole JVM is not the only cause.** In 16 of 32 further starved runs, which logged each eviction, the test failed under the system clock. Nearly every victim had had no frame processed for 500 ms or more.
In several of these runs no sender had paused for even 100 ms, and the victim's event loop had just processed other connections. So the victim's bytes were presumably waiting in the socket buffers, whose sizes were not measured.

The stall timeout thus includes the node's own delay. While its budget for requests is full, a node that is paused, or whose event loop is 500 ms behind, evicts uploads of healthy clients. They get `RESOURCE_EXHAUSTED`, and must be retried.
That costs time and no data, and the earlier code does it too. It is not fixed, and has no test.

### `KafkaFailoverTest.eachRecordArrivesOnceAndInOrderThroughKillAndPause`

The faults now start after the `kcat` consumer's first record. **Accepted: the test was wrong.** Its faults, assertions and timeout are the same, and an exit of `kcat` now fails it at once. The changed test was judged by reading.

- On three real nodes, 132 consumers started within 400 ms before a kill, and 14 exited with the message of the CI log. Six of these were traced. In each, the request had gone to the killed node, and librdkafka 2.0.2 retried it only there until `kcat`'s timeout of 5 s.
  The surviving nodes answered the traced metadata requests within 0.5 s.
- In CI, the preceding test had just resumed a paused node. In that state, 42 consumers all had their metadata within 1.2 s.
- The CI run has no such trace, so its cause is inferred. A node can take over 5 s too: for a topic that it has not cached, it waits up to 10 s for the catalog's container. No run showed that.

## Stricter

| Check | Change |
|---|---|
| `SaturationTest` | Three of four cases have lower bounds |
| `ClusterSimulationTest` | The default seed count covers every single fault. Each seed has the same kind of fault as before |
| `CommitHoldTest`, `HandoffPollerTest`, `MonitoredBucketsTest`, `WitnessScenarioTest`, `BulkCommandEndToEndTest` | Further assertions or cases |
| `ApiEndToEndTest`, `BackupTest`, `SuspensionTest`, `SegmentOperationsTest`, `PreloadedContainerTest` | The expected `SegmentInfo` also states the retention's version |
| `run_detection.pml`, `erasure.pml` | A record may precede its marker, and a log bucket may have an orphan. Spin verifies both, and each of their 8 broken variants fails |
| `unreachable-owner-stays.patch` | It had drifted to another call, and removes the intended one again |

A journal record is now written beside its progress markers. That change had a model and a test, but no mutant; `commit-before-progress-markers` is new, and `JournalTest` catches it.

## Equal

| Check | Change |
|---|---|
| The move of tests to `testing/containers` and `repair`, with `SimulatedBuckets`, `RetirementChecks` and `ObjectArchive` | Every test method's name still exists, and both CI jobs select the new module |
| `mutants/check` | It finds the module of a test. It caught all seven mutants that were run with it |
| `DeferralPolicyTest`, `JournalProgressTest`, `ForwardingAuthorizationTest`, `LargeClusterTest`, `LogCopyDamageTest` | New signatures or parameters, with the same expectations |
| `KnownIssuesTest` | The same comparison, on another file |
| `SnapshotScenarioTest`, three client mutants, `handoff.pml` | A moved test, new paths and a comment |

## Product changes

The same review read the product changes of that range, and found no loss, wrong answer or hang. It ran none on real processes.

- **A limit on the client's backlog (94e808ff) refused appends to a healthy container.** In a test of `AppendBuffer` alone, it refused 82,845 of a burst of 100,000, and 6,000 after a stall of 10 s at 15,000 a second. It was reverted.
- The client's `SegmentInfo` now includes the retention's version in `equals`, so a value from the constructor of 0.2.0 equals none that a current node returns.
