# The losses and hangs of version 0.2.0, and their tests

A model matched each entry with a test, and ran those tests. It read the bug files and the tests' names, and did not run the tests on broken code again.
What is open is in the [known issues](../../docs/known-issues.md), and what is narrowed in the [fault model](../../docs/guarantees.md#fault-model).

## Lost data and wrong answers

| Entry | State | Test |
|---|---|---|
| [Restore discards an epoch](bug-restore-discards-epoch-silently.md) | Reported for another tool's copy; see the fault model | `RestoreTest.epochOfWhichNoChunkSurvivesIsReportedToItsClients`, `RestoreTest.copyAroundACheckpointHasTheEarlierAppendsOrReportsTheirLoss` |
| [Lost last log chunk](bug-lost-last-log-chunk.md) | Reported; see the fault model | `LostTailTest.offsetOfAnUnreportedLastLogChunkIsNotReused` |
| [Discarded compaction is ignored](bug-repair-ignores-discarded-compaction.md) | Fixed | `RestoredStoreRepairTest.compactionOfALaterEpochReplacesRowsThatTheBackupLacks` |
| [Restored bytes are dropped](bug-repair-drops-restored-bytes.md) | Fixed | `MixedBackupSimulationTest.repairKeepsEveryStoredByteAndLaterAddsNone` |
| [Handoff discards the last copy](bug-rejected-log-put-discards-log.md) | Narrowed; see the fault model | `LogCopyDamageTest.handoffDirectlyAfterTheLossOfTheOnlyLogBucketKeepsTheLog` |
| [Snapshot at the original's URI](bug-snapshot-at-original-endpoint.md) | Narrowed; see the fault model | `WitnessedTakeoverTest.rollbackOfOneAppendStopsTheTakeoverUntilItsObjectsReturn` |
| [Outdated copy of format 1](bug-upgrade-serves-outdated-copy.md) | Fixed | `StoreIdentityTest.outdatedCopyWithTheOriginalNameDoesNotServeWithAnAssignmentOfFormat1` |
| [Lost run of slots](bug-lost-run-of-slots.md) | Reported; see the fault model | `LostTailTest.offsetsOfALongRunThatIsLostWithTheJournalsLastRecordsAreNotReused` |
| [Two owners](bug-two-owners-after-two-losses.md) | Narrowed; see the fault model | `LogLossTest.secondClaimantDoesNotServeAfterTheLossOfTheRecordAndItsFirstJournalSlot` |
| [Lost seals and fences](bug-lost-seals-and-fences.md) | Narrowed; see the fault model | `SealOverwriteTest.fencedOwnerAcknowledgesNothingAfterTheLossOfAllLogSealsAndFences` |
| [Shared clock step](bug-shared-clock-error.md) | Narrowed; see the fault model | `ClockStepTest.stepThatAllClocksShareExpiresNothingAfterTwoRestartsOfAllNodes` |
| [Restore reuses keys](bug-restore-reuses-keys.md) | Fixed | `StoreIdentityTest.acceptedRestoreWithAnEmptyZooKeeperReusesNoLogKeyOfTheDiscardedHistory` |
| [Discarded bytes return](bug-repair-restores-discarded-bytes.md) | Fixed | `RestoredStoreRepairTest.lossOfTheTablesAndTheRestoredJournalRestoresNoDiscardedBytes` |
| [Resend is not compared](bug-expired-resend-not-compared.md) | Fixed, except for clients of version 0.2; see the fault model | `ApiEndToEndTest.expiredResendWithAnotherPayloadFails` |
| [Lost table chunk is hidden](bug-repair-hides-lost-table-chunk.md) | Fixed | `LostMetadataRepairTest.lossOfAMergeOutputWithOnlyWritersAndSeveralRecordsIsReported` |
| Compaction deletes the only copy after a restore | Fixed | `RestoreTest.copyThatLacksAReferencedChunkKeepsItsInputUntilTheRepair` |
| [Retired bucket answers late](bug-lost-table-hides-retired-chunks.md) | Fixed | `LostChunkBucketTest.retiredBucketThatAnswersOnlyAfterARepairCostsNoSegmentInTheNext` |
| Distant discarded epochs are missed | Fixed | `NewHistoryTest.twoRestoresOfOneCopyShareNoChunkKey` |
| [Takeover overtakes a repair](bug-node-overtakes-repair.md) | Fixed | `ReportedKeyRepairTest.takeoverThatOvertakesTheRepairDoesNotHideTheReportedLoss` |
| [Deleted segments return](bug-lost-table-restores-deleted-segment.md) | Narrowed; one can [return as suspended](bug-deleted-segment-returns-suspended.md), which is **open** | `RestoredStoreRepairTest.lossOfTableChunksRestoresNoDeletedSegmentOfALivePack` |
| Repairs that guess lost records | Fixed. [Needless suspensions](bug-repair-suspends-intact-segments.md) are **open** | `RepairSimulationTest.losesNoByteWithConsecutiveJournalRecords` |
| [MinIO's erasure sets](bug-minio-erasure-sets.md) | Fixed on ext4; see the fault model | `MinioWriteBarrierTest.confirmedObjectSurvivesAPowerLossInEveryErasureSet` |
| [`--since` accepts 31 February](bug-since-accepts-invalid-date.md) | Fixed | `CommandEndToEndTest.invalidCommandPrintsOneLineAndChangesNothing` |
| [Retry on the failing connection](bug-retry-uses-failing-connection.md) | Fixed | `DnsRotationTest.requestAfterAServerErrorResolvesTheHostAgain` |
| [Collection waits silently](bug-collect-skips-unreachable-log-bucket.md) | Fixed | `BucketEndToEndTest.collectionNamesTheUnreachableBucketForWhichItWaits` |
| Restore reuses segment ids | Fixed | `PublicIdTest.newSegmentGetsNoIdOfADiscardedHistory` |

## Hangs

These came from health that was inferred from traffic, memory that was held during retries, admission in arrival order, and layers without a common deadline. The test of the backlog is an expected failure.

| Entry | State | Test |
|---|---|---|
| [Trial on a second faulty node](bug-trial-ends-on-second-faulty-node.md) | Fixed | `HealthScenarioTest.twoNodesWhoseLargeUploadsFailLoseTheirContainers` |
| [Reads that time out](bug-timed-out-reads-delay-exclusion.md) | Fixed | `FailoverScenarioTest.ownerWhoseReadsAloneTimeOutLosesItsContainerWithinTheBound` |
| [Slow inbound link](bug-slow-inbound-link.md) | Fixed | `FailoverScenarioTest.ownerWithSlowInboundLinkDelaysNoAppendBeyondTheBound`, `FailoverScenarioTest.slowPathOfOneClientDelaysNoAppendBeyondTheBound` |
| [Failover under congestion](bug-congestion-causes-failover.md) | Fixed | `FailoverScenarioTest.congestionOfAllPeerLinksFailsNoNodeOver` |
| [Uplink of 150 kbit/s](bug-slow-uplink-excludes-node.md) | Fixed; only the rule is tested | `ContainerProgressTest.reportAloneNeitherExcludesMemberNorKeepsItEmpty` |
| [Checkpoint uploads that get 503](bug-failing-checkpoints-keep-container.md) | Fixed | `HealthScenarioTest.containerWhoseCheckpointsFailOnOneNodeMoves` |
| [Full append budget](bug-stalled-checkpoints-fill-append-budget.md) | Fixed | `BackpressureTest.containersThatFillTheBudgetBeforeTheyCountAsStalledLeaveMemoryForOthers` |
| [Full recovery budget](bug-stalled-checkpoints-hold-recovery-memory.md) | Fixed | `BlockedContainerTest.stalledCheckpointsOfSeveralInheritedLogsLeaveRecoveryMemory` |
| [Full takeover budget](bug-takeover-waits-for-memory.md) | Fixed | `BlockedContainerTest.largeLogIsTakenOverWhileOthersCannotCheckpoint` |
| Failing compaction uploads | Fixed | `BackpressureTest.failingCompactionUploadsLeaveMemoryForOtherContainers` |
| Moves for overdue checkpoints | The rule is deleted; the saturated store was not rerun | `HealthScenarioTest.putsOfOneKindThatFailOnAllNodesChangeNothing` |
| [Transfers that evict each other](bug-slow-transfers-evict-each-other.md) | Fixed for transfers of up to 2 minutes. [Its regression](bug-slow-uploads-delay-large-appends.md) is **open** | `FrameConnectionTest.largeRequestsOnASaturatedLinkWaitForMemory`, `ListenerMemoryTest.largeGrpcAppendsWaitForMemory` |
| [Concurrent uploads](bug-concurrent-uploads-time-out.md) | Fixed | `UploadCreditsTest.noAppendOfConcurrentUploadsWaitsForItsTimeoutAfterAnUploadOfSmallAppends` |
| [Oversized append](bug-oversized-append-blocks-others.md) | Fixed | `AppendBufferTest.unacknowledgedOversizedAppendDoesNotBlockThatOfAnotherContainer` |
| [Slow catch-ups](bug-slow-catch-ups-keep-permits.md) | Fixed | `TailTest.subscriptionsBehindManyThousandsOfSlowCatchUpsStartWithin30Seconds` |
| [One principal delays others](bug-principal-delays-others.md) | Fixed | `TailTest.subscriptionStartsOfOneTenantDoNotDelayAnother` |
| [Saturated node](bug-saturated-node-is-failed-over.md) | Fixed | `SaturatedNodeTest.nodeWithABacklogOfShortTasksKeepsItsContainers` |
| [Backlog after a burst](bug-backlog-outlasts-burst.md) | The moves were fixed later | `SaturationTest.movesEndAfterABurstOnMembersWithLittleSpareCapacity` |
| [Request beyond its timeout](bug-request-outlasts-timeout.md) | Fixed | `FailureIsolationTest.timeoutOfAppendIncludesItsWaitBehindAFullWindow`, `SegmentReadTest.receivedBytesDoNotRestartTheTimeout` |
| [Slow GET](bug-slow-get-fails-read.md) | Fixed | `SlowResponseTest.largeReadOutlastsOneSlowResponse` |
| [Dropped large packets](bug-dropped-large-packets-stall-appends.md) | Fixed | `OwnerPathTest.forwardsCallsIfThePathToTheOwnerDropsLargePackets` |
| Forwarded read on a slow link | Fixed; only the size of the responses is tested | `ForwardingTest.relaysAppendsReadsAndSubscriptionsOfTheLargestSize` |
