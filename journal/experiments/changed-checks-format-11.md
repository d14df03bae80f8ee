# Review of the changed checks since 7e32b771

A model that wrote none of the changes read every change to an existing test, checker, simulation, mutant and harness script from 7e32b771 to 296cdd2d. It ran none of them.
New tests, and changes that only follow a signature, have no entry. No existing test has another seed or fewer seeds, and no existing Spin model has changed.

## Weaker

| Check | Change | Verdict | Smallest change that makes it as strict |
|---|---|---|---|
| `SimulatedZooKeeperSession` | A slow sync delays only the transaction's caller, instead of all later responses of the session | **Weaker.** It describes an ensemble with the second connection. The earlier model still describes a standalone server and the fallback to one connection, and 11 of 48 seeds fail with it. No test shows that known issue. The delay also follows the response, so neither a timeout nor a lost connection can fail a slow write. Its two tests have 12 seeds instead of 3 | Keep the earlier model behind a flag. Run both tests with it for seeds 0 to 2, and add one failing seed as an expected failure |
| Mutant `omit-record-repetition` | Also omits the repetition of the live chunks | **Weaker.** A larger fault is easier to detect. `omit-live-chunks` has the second half alone, but no mutant omits only `RepeatPreviousRecord` | Remove the second hunk, and name a test that fails without the repeated edits |
| Mutant `commit-time-steps-back` | `RetentionTest` must catch it, instead of the container simulation | **Weaker.** Nothing requires any longer that `ReadsAreContiguous` detects this fault, although `container-simulation.md` still says so | Remove the `Test:` line, and select or add a clock fault with which the simulation catches it |
| `CompactionTest.outputIsDeletedIfATableReadIsRefusedAfterItsUpload` | Waits 5 s instead of 1 s, and accepts a published output. One seed must delete it | **Weaker**, with a valid cause in one seed. The exception covers all seeds but one. It still rejects an output beside its pack | Require that at most one seed publishes, and check the other seeds after 1 s |
| `PrefixesSkipNothing` | Accepts a later discovery without a name, if no bytes follow | **Weaker.** It follows the report of collected segments, but such a discovery needs no deletion, and no `REMOVED` has to follow it | After the loop, require `!isCollected \|\| offset == REMOVED`. `checkReport` then requires the deletion |
| `StoreIdentityTest`, a snapshot at the original endpoint | Accepts any conflict instead of the one that names `node-0`. Stops the refused node before the original appends, and reads `ABC` only after a restart | **Weaker** in that the original no longer has to serve beside the refused node. The refusal after the original's stop is stricter | Append and read `ABC` before `other` closes, and assert the conflict's text |
| `StoreIdentityTest.acceptRestore` | Accepts `OutcomeUnknownException` | **Slightly weaker.** The new segment id still proves the effect, but only one new test requires a response | Repeat the call after an unknown outcome, and require a definite response |
| `CoordinatorTest.pollRequestsHeartbeatAndReturnsPreviousOne` | Polls until the heartbeat appears, instead of once | **Weaker**, with a valid cause: the write is now asynchronous. A poll may return a stale heartbeat any number of times, and surplus permits can satisfy a later `acquire` | Wait for the heartbeat's znode, and then poll once |
| `FenceLeaseTest.commitTakesOneRoundTripWithTheWitnessAndFourWithoutIt` | The limit of 170 ms now applies with a peer. The earlier case, without one, takes 200 to 210 ms | **Weaker.** It follows the intended probe of the next epoch. That case has lost its limit on reads | Reset `readCount` before the case without peers, and assert its range. The fifth round trip is a cost of the fix |
| `HeapBoundsTest.publicationOfLargeWriterRowsWritesSmallChunksAndKeepsEveryOffset` | The limit applies to a chunk's blocks instead of the whole chunk | **Weaker.** Nothing limits the index, which was included, or the parity and the second index | Apply the limit to the blocks and one index, and twice the limit to the chunk |
| `InjectedDamage`, `TableFixture.corruptBeyondParity` | Damage to a table chunk also defeats the parity or the second index | As strict in its assertions, but **slightly weaker** in its faults. A random offset in the parity now damages the index, so a chunk of one block has its block damaged half as often | Draw the offset of a table chunk from its blocks and its first index |
| `RepositoryFormatTest.sourceRecordHasItsGoldenBytes` | The golden record is only read. The written records must match a pattern | **Weaker.** The pattern accepts any 26 bytes of the envelope and any checksum | Compare both written records with exact bytes |
| `RecoverableBytesRepairTest.gracePeriodOutlastsALostHoldUntilTheRelease` | Reopens the suspended segments before the wait | **Slightly weaker.** It no longer shows that the bytes outlast their grace period while the operator has made no decision | Wait and read once before the decision, as well as after it |
| `verify faults` | Its nodes have the default grace period, unless `--no-grace-period` is given | **Weaker** by default: the collection of removed bytes no longer runs during the faults. `IndependentCheckTest` runs both modes | Make the earlier mode the default, or run both modes in long checks |

## As strict

| Check | Change | Verdict |
|---|---|---|
| `MembershipPolicyTest.recurringStallsCauseBoundedFailoversUntilTheyCease` | The two cases `STORE` keep their counts for members that cannot commit. Members that can commit have 1 and 4 failovers instead of 2 and 6 | Stricter. Every count is exact, and the earlier input now permits fewer failovers |
| `DuplicateAppendTest`, the stop and the three refusals | The duplicate of an uncommitted append must get its offset instead of an error | Stricter. The three codes are still required of a later resend, and `stopDuringComparisonAppliesNothingBehindTheDuplicate` still requires `NOT_OWNER` |
| `KafkaDamageTest.partitionKeepsItsLongerLimitUntilTheRepairOfTheCatalogIsReleased` | Compares two finite limits again, and then none | Stricter |
| `KafkaDamageTest`, delayed deletions | The deletion that was repeated must be refused, as must an abandoned one of the Java client | Stricter. The expected failure remains for an abandoned deletion of librdkafka |
| `KafkaSecurityTest`, the audit log | The commit of offset 5 must appear exactly once, instead of never. Adds the update of the catalog's attributes | As strict. It follows the documented change, and still rejects a line for the repeated commit |
| `KafkaAnswersTest`, `KafkaRestoreTest`, `ProtectionEndToEndTest`, `PauseDetectorTest`, `PersistentStoreFaultTest` | Further assertions | Stricter |
| `CatalogSimulationTest` | A record may be missing only after its age limit, or with a size limit and a successor. Adds age limits, deletions of absent topics, and a check for leaked segments | Stricter. The seeds are the same, but the further draw changes their histories |
| `SimulatedSegmentAccess` | Records only the catalog's entries as topics | As strict. The other attributes are new |
| `RepairedBackupTest.backupBeforeARepairStaysAndIsPromotedBesideTheChunksOfThatRepair` | The kept backup has the reason `DISCONTINUITY` instead of `DAMAGE` | As strict: the same backup must stay. No test asserts the reason `DAMAGE` now |
| `BackupTest`, a damaged or lost last catalog | Damages or removes its copy too | As strict |
| `BackupEndToEndTest`, a hold | Adds the hold of a restored cluster, and a recoverable segment. The prune after the release is a dry run, and the real one follows later | Stricter |
| `RepairConcurrencyTest.repairOverwritesNoCommittedSlot` | Adds a case with a late third copy | Stricter. The earlier cases must still be acknowledged and read |
| `RecoverableBytesRepairTest`, uncertain names | Requires the suspension and the refused export, and seals before the release | Stricter |
| `TableCorruptionTest` | A damaged byte must be corrected, and detected by the verification. Damage beyond the parity must fail the scan | Stricter |
| `TransientReadErrorTest.aMinuteOfFailedReadsEndsNeitherTheEpochNorAWriter` | With corrupt responses, the stored tables are also damaged for that minute | As strict. The same errors and the same recovery are required |
| `DamagedTableTest`, `LostMetadataRepairTest`, a damaged block | Also damage the parity | As strict |
| `FailoverScenarioTest`, `SnapshotScenarioTest` | More seeds, and a pause of 30 s as well as 4 s | Stricter, apart from the simulated ZooKeeper above |
| `SimulatedWitness`, `WitnessFaults` | Nodes have peers in about half of the runs | As strict. The random numbers are the same, and the other runs have no peers |
| `ProtectionClient` | Accepts `SEGMENT_HELD` only with a quarantine pin | Stricter |
| `BucketFixture` | Reverts a false relocation at a start | As strict. A node does the same |
| `IndependentCheckTest` | Runs with and without a grace period, with more workers and five more guarantees | Stricter. The seed, the duration and the earlier workers are unchanged |
| `ErrorsHaveCauses`, `TruncationIsExact` | Reject `ATTRIBUTE_MISMATCH`, and check the truncations that a prefix consumer sees | Stricter |
| `RequestsCompleteInBoundedTime` | Exempts `FollowPrefix`, `Recover` and `Erase` | As strict, since all three are new. Their duration has no limit |
| `NamesResolveToLiveSegments`, `SealsAndDeletionsAreFinal`, `SegmentHistory`, `RecordedHistory` | Extracted methods | As strict |
| `StoredFormatTest`, `SampleObjects`, the five tests of stored buckets, `RepositoryFormatTest`'s keys | Add format 11, and the copy of the catalog | Stricter. All earlier formats and their stored bytes remain |
| Mutants `bootstrap-ignores-stored-clock`, `opens-share-token`, `publish-after-other-backup`, `resend-not-compared` | Follow the moved code | As strict. Each injects the same fault |
| `mutants/check` | A named test must exist, and pass on the original | Stricter |

## Expected failures

| Bug | Change | Verdict |
|---|---|---|
| `bug-relocate-through-port-forward` | Removed. The relocation must succeed, and the original must start without a second one | Stricter |
| `bug-prefix-consumer-misses-collected-segment` | Removed. The exact events are required, for five prefixes and after a takeover | Stricter |
| `bug-mismatch-refusal-ends-at-takeover` | Removed. It requires `SEQUENCE_GAP`, also after a checkpoint | Stricter |
| `bug-damaged-block-stops-mutations` | Its case must pass. Damage beyond the parity is the expected failure `bug-lost-table-chunk-stops-mutations` | Stricter |
| `bug-reopened-segment-stores-resend-twice` | The earlier case requires a refusal of the writer, instead of the lost sequence. The expected failure remains for a writer whose only row is lost | Stricter. A refusal stores nothing twice. Kafka's scope still gets the unproved sequence |
| `bug-repair-suspends-intact-segments` | The case in `LostMetadataRepairTest` must pass. `LostTailTest` has a new expected failure beside its unchanged assertions | Stricter |
| `bug-paused-owner-without-witness` | The earlier case must pass, also with log buckets. The expected failure remains for an isolated owner after a rollback | Stricter |

## Unchanged, but affected

The parity corrects the one wrong bit of `CorruptResponse` in a table chunk. So that fault of `ReadFaults` and `BackupSimulation` reaches the handling of an unreadable table less often, or never.
`ReportAbsent` still reaches it.

## What was restored

| Check | Result |
|---|---|
| `SimulatedZooKeeperSession` | `SimulatedZooKeeper.setStandalone` selects the earlier model. Five of its six earlier cases must pass again. Seed 0 with syncs of 3.5 s now fails, and is part of an [expected failure](../bugs/bug-slow-standalone-zookeeper-delays-failover.md) |
| Mutant `omit-record-repetition` | Omits only the repeated edits. It survived `LostTailTest`, `LostMetadataRepairTest` and `RepairTest`, so a new case of `JournalTest` catches it |
| `CompactionTest` | At most one seed may publish. The others must have deleted the output after 1 s |
| `PrefixesSkipNothing` | A removal must follow a discovery without a name |
| `StoreIdentityTest`, a snapshot at the original endpoint | The original appends and reads beside the refused node. The conflict must name `node-0` or the later generation of the added bucket. Requiring the first alone failed, since the new check of generations refuses the node too |
| `StoreIdentityTest.acceptRestore` | Repeats the call until it has a definite response |
| `CoordinatorTest` | Waits for the heartbeat's znode, and polls once |
| `HeapBoundsTest` | The limit applies to the blocks and one index, and twice the limit to the chunk |
| `InjectedDamage` | Draws a table chunk's offset from its blocks and its first index |
| `RepositoryFormatTest` | Compares both written records with exact bytes, whose checksums were computed separately |
| `RecoverableBytesRepairTest` | Waits and reads before the decision, as well as after it |
| `PruneGuard.Reason.DAMAGE` | `BackupTest.pruneKeepsOnlyTheLastBackupBeforeADamagedChunk` asserts it |

`RecoverableBytesRepairTest.deletedSegmentWhoseAttributesMayBeLostIsReported` failed, since a repair now [marks a lost origin](../../docs/formats/tables.md#rows). It requires exactly that attribute instead of none.

These were not restored:

- **Mutant `commit-time-steps-back`.** Only `RetentionTest` must catch it, as the [simulation's table](container-simulation.md#mutants) now says.
- **The simulated ensemble.** Its delay still follows the response, so only the standalone model can fail a slow write.
- **A repair that needs the repeated edits.** The new case checks the stored record, and not a repair's result.
- **`FenceLeaseTest`, `verify faults` and `CorruptResponse`** were not part of this change.

## Changed after this review

A model that wrote none of these changes read the diff from `296cdd2d` to `8f845706`. It ran nothing. Tests that were only added are not listed.

| Check | Change | Verdict |
|---|---|---|
| `RoutingFailoverTest` | The return to an older route after its successor's node has left is now an expected failure, and the offset is no longer asserted | **Weaker.** The fix was undone, and [the bug](../bugs/bug-route-of-lost-assignment.md) is open |
| `FenceLeaseTest` | Adds a takeover without a revocation and a count of reads. Records only the first CREATE of each key | **Weaker in one detail:** a repeated CREATE by a repair no longer fails `hasSize(2)`. Otherwise stricter |
| `DamageIsContained` | Accepts "it replaces a lost record", as it accepts "missing" | As strict. The old check rejected a true report (seed 1517). That key must have been lost, the container must not serve, and the bound on staleness remains. It does not verify that a contender created the record again |
| `QueryLimiterTest` | A connection's only query is refused after 17,814 queries instead of 15,420 | As strict, for the product's new limit. Both limits are asserted exactly |
| `ListenerMemoryTest` | 36 stalled requests instead of 39, for the larger reserve | As strict. It still requires exactly one eviction |
| `StoreIdentityTest` | Asserts the conflict's cause and the original's content while the snapshot's node runs. Repeats `acceptRestore` after an unknown outcome | Stricter. The repetition is as strict, since it now requires a confirmation |
| `RecoverableBytesRepairTest` | Reads the recoverable bytes before the decision too. Expects exactly the attribute of a lost origin instead of none | Stricter, and as strict |
| `FailoverScenarioTest`, `SimulatedZooKeeper` | Requires at least one failover, and adds a standalone server | Stricter. At 3.5 s, the new standalone case must pass only with seeds 1 and 2; seeds 0 to 11 together are an expected failure |
| `BackupSimulation`, `model/backup.pml`, `RandomConfig` | Add refused pins, repeated versions and deferred deletions | Stricter |
| `CompactionTest`, `HeapBoundsTest`, `CoordinatorTest`, `RepositoryFormatTest`, `PrefixesSkipNothing`, `InjectedDamage`, mutant `omit-record-repetition` | Tighter bounds, exact values, a further requirement, a random flip only in blocks or the first index, and a smaller mutation | Stricter |
| `BackupTest`, `PinLeaseTest`, `EvictingBudgetTest`, `FrameConnectionTest`, `CallMemoryTest`, `AttributeLoadTest`, mutant `lease-starts-at-response` | Follow changed signatures or extract methods | As strict |

## The remaining files

A third model, which wrote none of these changes either, read each changed or removed line from `7e32b771` to `748fda27` in the files that the tables above do not name. None has a weaker assertion.

| Check | Change | Verdict |
|---|---|---|
| `Recorder` | Extracts the workers' loop, and adds workers for the new features | As strict. The earlier workers start first, so they get the same random streams |
| `RecordingClient` | Extracts `startAppend`, and adds `recordBlockingCall` | As strict. That method records each failure other than a refusal as an unknown outcome, so the errors of the new operations are checked less than those of single requests |
| `BucketOwnershipTest` | The relocation through a port forward must succeed, and the original must then start without a second one. Adds a case with a further bucket | Stricter |
| `PrefixTest` | The expected failure, which required any event, now requires the exact events, and none at the next session | Stricter |
| `WitnessScenarioTest` | Extracts the request to the paused owner | As strict, with the same timeouts and errors |
| `WriterLifetimeTest` | The append behind a mismatch must get `SEQUENCE_GAP`, and must apply after a matching resend | Stricter |
| `WitnessedTakeoverTest` | The paused owner's append must fail, with 0, 1 and 3 log buckets. Before, it could stay pending, and was an expected failure | Stricter. The same objects are removed |
| `AppendMemoryTest` | Its accounts come from `AppendMemory` | As strict. The budgets and limits are the same |
| `ScenarioCluster`, `FaultScenario`, `VerifyCommands` | With the default grace period, an erasure precedes the final listing of keys | Part of `verify faults` above. Only the run with `--no-grace-period` shows that deletions alone empty the store |
| `CommitScheduleTest`, `AppendCreditsTest`, `GroupSimulationTest`, `SimulatedCoordinators`, `ListedPartition`, `StoreMonitorTest`, `BucketSafetyTest`, `MetadataViewTest`, `MetadataBenchmark`, the backup's `TestCluster` | Follow a signature, or add a parameter whose default keeps the earlier case | As strict |
| `TransactionConnectionTest`, `Payload`, `CheckReportTest` | A renamed test, an extracted method and a return type | As strict |

The other files have only added lines.

## Restored afterwards

No restored check found a bug in the product. The existing seeds of all simulations draw the same random numbers as before.

| Check | Result |
|---|---|
| `FenceLeaseTest` | Counts every CREATE again. With random latencies, the contender's epoch record had a second CREATE 6 ms after the first. That case now has a constant latency, at which no request is hedged. The repair's case needed no change |
| The simulated ensemble | A slow write fails if its connection breaks, or after a session timeout. The existing tests have neither fault, so `FailedSlowWriteTest` injects both during a failover. In its six runs and the twelve existing ones, 61 writes lost their connection and 38 timed out |
| `CorruptResponse` | It had become ineffective for tables: in seeds 1 to 33 of the container simulation, **no** request failed for a corrupt table chunk. If every byte of the response is wrong, 69 do. `UncorrectableResponseSimulationTest` runs those seeds, and requires such a failure. `BackupSimulationTest` has ten such runs |
| `RepairChecker` | [Its exception](changed-checks-format-10.md) applies only within the bounds of the damaged block. Likewise, only the rows of that block now excuse a lost or outdated segment, where those of the whole chunk did |
| Mutant `commit-time-steps-back` | Its one line no longer broke a guarantee. `CommitClock.recordCommit` reads both clocks, so a chunk with an early time counts as a late commit. The invariants held even with the store's clock 20 s behind for 30 s, and `RetentionTest` failed only since an expiry was *late*. The mutant now also takes that time from the store alone, and `AcknowledgedAppendsAreDurable` fails in all six runs of `StoreClockSimulationTest`. The single line remains as `chunk-time-ignores-node-clock` |

In one longer run, 250 container seeds and 50 backup seeds passed with uncorrectable responses, and six further histories with the narrower `RepairChecker`.

Two remain as they were: `verify faults` has the grace period by default, while `IndependentCheckTest` runs both modes, and no test checks the result of a repair that needs the repeated edits.
