# Review of the changed checks since fd33aaf6

A model that wrote none of the changes read every change to an existing test, checker, simulation, model, mutant and harness script from fd33aaf6 to a1fbd003. It ran none of them.
New tests, and changes that only follow a signature, have no entry. No existing test has another seed or fewer seeds.

## Weaker

| Check | Change | Verdict |
|---|---|---|
| `RepairChecker` | After the loss of one object, it accepts the return of a deleted segment that was reported as `NO_SEGMENT`, if its row's key lies between the first and last rows of the damaged table chunk | **Weaker**, with a valid cause: that chunk could have held the row. The exception is wider than its cause, since it uses the bounds of the whole chunk even if one block is damaged. The checks of retained bytes and of unreported losses are unchanged |
| `SaturationTest.membersWithSlowerCommitsHandOffPartOfTheirLoadOnce` | The slow members must keep 0.25 to 0.55 of the mean load, instead of 0.5 to 0.8. It adds a p99 below 300 ms | **Weaker** in its lower bound: the controller may move 75% of their load instead of 50%, which the earlier test rejects. The upper bound and the p99 are stricter, and the limits on handoffs and failovers are unchanged |
| `CommitMeterTest.idleNodeForgetsItsDelay` | An idle node must forget its mean delay within 600 ticks instead of 7. The assertion that 7 fast ticks then give at most 100 ms is removed | **Weaker.** It follows an intended change: a stale delay may now last 120 s instead of 1.4 s |
| `BackupTest.requestsOfABackupAndAPruneFollowTheChange` | A backup may touch 4 segment chunks instead of 1, and the test lowers the recheck to 3 chunks | **Weaker.** It follows the intended recheck. With the default of 1 GiB, this backup would read all 300 chunks. The limits on copies, listings and the prune are unchanged |
| `KafkaDamageTest.partitionKeepsItsLongerLimitUntilTheRepairOfTheCatalogIsReleased` | The partition has no limit instead of 2 hours, since the earlier setup is now refused | **Slightly weaker.** It no longer compares two finite limits |

## As strict

| Check | Change | Verdict |
|---|---|---|
| `DuplicateAppendTest`, the stop and the three refusals | The resend arrives before its original commits, since a later one is now compared before it applies | As strict. The same codes are required, and the stop has a second duplicate. The earlier scenario remains as `stopDuringComparisonAppliesNothingBehindTheDuplicate`, in which the whole batch fails and stores nothing |
| `ListenerMemoryTest.appendEvictsClientsThatStoppedWithinTheirRequests` | 39 stalled requests instead of 40, and 162 MiB instead of 165 | As strict. A reservation must now leave half of its size free, so 39 fill the budget. It still requires the answer and exactly one eviction. A 40th request, which would wait, is not tested |
| `OverloadedContainerTest` | Steps of 100 ms instead of 1 s, at the same rates and duration. Blocking writers too | Stricter. The expected failure at 120 s is now a limit of 40 s on every step, with a minimum throughput |
| `FenceLeaseTest.repairWaitsForTheLeaseBeforeItEndsTheHistory` | The wait must exceed 2,050 ms instead of 550 | Stricter |
| `FluidCluster` | Adds uploads, skew, noise and a scheduling delay | As strict. All four are zero in the existing tests, whose demands come from the same random numbers |
| `SaturationTest.movesEndAfterABurstOnMembersWithLittleSpareCapacity` | No longer an expected failure | Stricter, with the same workload and limit |
| `FailoverScenarioTest.slowReadOfAnOwnerWhoseCommitsQueueIsNoWrongRead` | Runs with 700 ms as well as 1,500 | Stricter |
| `SimulatedZooKeeper`, its session, `SimulatedWitness` | Can delay syncs, or refuse writes | As strict. Both are off in the existing tests |
| `FrameConnectionTest`, slow uploads | The expected failure at 30 s is now a limit of 1 s, in four cases that include the earlier one | Stricter |
| `HotContainerMoveTest` | The case with three times the recovery memory is removed. The default case is no longer an expected failure | Stricter, with the same limit of 750 ms |
| `LogCopyDamageTest`, a rejected checkpoint | No longer an expected failure. It also reads the data, and runs with a reachable bucket | Stricter. The assertion on the failure's type has moved to a new test. Another new test appends between the loss and the rejection |
| `WriterLifetimeTest.appendBehindAMismatchedResendIsNotStored` | No longer an expected failure; also after a takeover, and with the error codes | Stricter |
| `RestoreTest`, `RestoreSimulationTest`, `StoredHistoriesTest`, `RestoredStoreRepairTest`, `MixedBackupSimulationTest` | They release the pin of an unproved copy before fsck, or accept the problem `UNPROVED` | As strict: every other problem still fails. Two expected failures of `RestoreTest` now require `UNPROVED`, which fsck reports for every copy of a running owner, and so does not name the lost segment |
| `BackupTest`, a hold after the latest backup | No longer an expected failure. The prune gets the cluster's holds | Stricter |
| `BackupTest.backupReplacesASharedChunkThatIsDamagedInTheRepository` | Passes for segment and table chunks. The expected failure remains for a chunk outside the sample | Stricter |
| `SelectionEndToEndTest`, the erasure of a recovered copy | No longer an expected failure; requires the exit code and the names, also of a copy of a copy | Stricter |
| `PartitionSimulationTest` | The cache drops a whole table at its third producer. One append in 25 is refused at once, in addition to one in 25 that is refused later | As strict, with the same producers, batches, seeds and assertions, and more faults |
| `SimulatedSegmentAccess`, `SimulatedTopics` | Set retention in Kafka's scope, and install the check of policies | As strict. A node does the same, and `TopicCatalogTest` requires the refusal of a native change |
| `KafkaKnownBugTest` | Deleted. Its three cases are in `KafkaDamageTest` and `KafkaRestoreTest` | Stricter. All three must pass, and two narrower cases are new expected failures |
| `KafkaUpgradedOffsetTest` | No longer an expected failure, with four more cases | Stricter |
| `KafkaMemoryTest`, producers behind a stalled log | Stalls for 4 s instead of until the first error, and requires all 150 batches to succeed | Stricter. It accepted two error codes before |
| `NodeConfigurationTest`, `MethodRuleTest` | The new default of compression; the new method has its receipts in its messages | As strict |
| The store scheduler's tests | `DeferralPolicyTest` follows a signature. `StoreSchedulerTest`, `AdaptiveLimitTest` and `RequestWriterTest` only gain cases | As strict |
| `PlacementTest`, `ControllerTest` | A signature, and a new case | As strict |
| `StoredFormatTest`, `FixtureBucketTest`, `ImportFixtureTest`, `PlacedFixtureTest`, `ProtectionFixtureTest` | Add format 10 | Stricter. All earlier formats and their stored bytes remain |
| `model/lease_timing.pml` | Adds the store's clock, and an owner whose two clocks stop | Stricter. The earlier transitions, assertion and mutants remain. The clocks can stop only before the fence |
| Mutants `checkpoint-keeps-deleted-attributes`, `kafka-producer-state-not-stored`, `repair-skips-lease-wait` | Follow the moved code | As strict. Each injects the same fault |
| `congested-network` | Samples the live logs each second, and prints the drain time. Its cleanup accepts a job that has ended | As strict. The workload and the links are unchanged, apart from those requests |
| `bench fleet` | Emulators start with their latency profile. A failure waits up to 2 minutes for late machines | As strict, but earlier runs are not comparable: their first epochs chose the short fence lease, which lengthened commits |
| `ProcessFaults`, `Disruption` | Add the fault `UNEVEN_NODES` | As strict. `NODE_SLOWDOWN` keeps its period and its excluded interval |

## Changed after this review

`verify zombie` failed in CI, because its three stalled log uploads were one PUT and two hedges, so no slot lay above the seal. It now waits for three distinct keys, which is a stricter precondition.
Its assertions are unchanged. A second model that wrote none of it judged it stricter, by reading.
It also found `RawKafkaConnection`, `ExtentJoinerTest`, `PartitionClient`, `PartitionReaderTest` and `LogFormatTest` as strict as before.

An independent checker of histories infers from `SEQUENCE_GAP` that a writer's last sequence is at least two below the refused one. The refusal behind a mismatched resend breaks that inference, so the checker
fails until it exempts a generation that has had `RESEND_MISMATCH`. A model tester matched all 236 such reports of two runs to a preceding mismatch.
