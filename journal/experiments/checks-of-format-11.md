# What checked format 11

## Testers

Six independent model testers used real processes. The machine had a load of 100 to 170 on 32 cores, so their timings are inconclusive.

| Code | Part | Finds |
|---|---|---|
| 7e32b771 | Core, with a record of all calls | 5, none a loss. Six histories had 1.6 million calls and 252 faults, and no byte was lost, changed or repeated. Three exceeded the bound of 30 s, by up to 69 s |
| 7e32b771 | Clients and Kafka | 5. Restarted librdkafka groups skipped records after a restore |
| 7e32b771 | Backup, repair and upgrades | 9, of which four lost data |
| 707cbb8c | Peers and store identity | 5, of which [three were regressions](../bugs/bug-peer-witness-reduced-availability.md) |
| accde762 | Format 11, repair and Kafka | 3, of which [one was a regression](../bugs/bug-burst-of-prefixes-gets-false-errors.md) |
| 40043919 | Parity and the control plane | 2, of which [one regression is open](../bugs/bug-silent-second-connection-delays-failover.md) |

Of the 29, that regression is open, and the limit of 4,096 unacknowledged appends is documented instead of enforced: raw clients that never acknowledge would break.
No tester has tried the pending deletions, the later changes to backups and to the listener, or the fixes of the last ten finds.

An independent checker that infers a writer's last sequence from `SEQUENCE_GAP` must exempt a generation with an unresolved `RESEND_MISMATCH`, on any node.

## The verifier

`verify faults` now runs on default settings, with attributes, a prefix consumer, holds, undo and erasure. Its new checks fail on broken histories in `CheckReportTest`.
On real processes it caught the mutants `scrub-keeps-packs`, `removal-ignores-hold` and `prefix-ignores-discovery-mark`. It missed `checkpoint-keeps-deleted-attributes`, since it deletes no attribute,
and `prefix-hides-truncation`, whose effect it then tolerated. That tolerance is removed, and the mutant was not rerun. The benchmark still has no grace period by default.

## Mutants

A mutant's named test now also runs on the original. Of the first 159 on 7e32b771, eight were not caught:

| Mutant | Why | Change |
|---|---|---|
| `lease-never-expires`, `lease-ignores-wall-clock`, `lease-survives-reconnection` | The bucket's time ended the lease anyway | The tests also run with a stopped store clock |
| `unrevoked-epoch-gets-short-wait` | Only the wait of a repair was measured | That of a contender is too |
| `retention-ignores-repair` | A second rule refused the truncation | A test of a repair that loses no operation |
| `commit-time-steps-back` | No seed had failed after 20 minutes | It names `RetentionTest` |
| `lease-starts-at-response` | It did not compile | Corrected |
| `witness-ignores-reconnection` | An ownership probe of the simulated container recorded its position again | It names `TransactionConnectionTest`, whose new case makes no probe |

Of the other 68 on f4168447, 56 were caught. `merge-releases-unmoved-extents` ends in an exception instead of an invariant, which does not count. In all, 213 of 225 were caught.
These had no result on f4168447 when the run's time ended: `ignore-restored-object`, `marker-ignores-grace`, `peer-position-ignored`, `prefix-drops-evicted-commit`, `publish-after-other-backup`, `retention-uses-replaced-policy`,
`skip-fences`, `skip-suspect-interval`, `third-bucket-skips-lease-wait`, `unreachable-is-sealed` and `witness-ignores-reconnection`.

The first ten, and `merge-releases-unmoved-extents`, then ran on 748fda27. Nine were caught unchanged, and two now name a test:

| Mutant | Result |
|---|---|
| `peer-position-ignored` | `WitnessedTakeoverTest` |
| `publish-after-other-backup` | `BackupsAreComplete`, seed 5 |
| `skip-fences`, `unreachable-is-sealed`, `third-bucket-skips-lease-wait` | `FencedEpochsHaveNoEffect`, seeds 1, 2 and 12 |
| `prefix-drops-evicted-commit` | `PrefixesSkipNothing`, seed 6 |
| `marker-ignores-grace` | `ExactlyGarbageIsDeleted`, seed 8 |
| `skip-suspect-interval` | `TimeLookupsSkipNothing`, seed 107 |
| `retention-uses-replaced-policy` | `AcknowledgedAppendsAreDurable`, seed 276 |
| `ignore-restored-object` | The search was stopped after 7 minutes on four shared cores, without a reported failure. It now names a case of `DamagedPayloadTest`, which catches it |
| `merge-releases-unmoved-extents` | At seed 46, a precondition of the product rejects the gap between two extents before any invariant runs. It now names a case of `PackMergeTest`, which finds four extents missing |

`retention-uses-replaced-policy` passed all of `RetentionTest`, and `third-bucket-skips-lease-wait` all of `FenceLeaseTest` and `SealOverwriteTest`. The first two classes now have a case that fails with that mutant.
We had guessed that random seeds would miss the second; seed 12 finds it. [The review of the checks](changed-checks-format-11.md#restored-afterwards) explains the change to `commit-time-steps-back`.

## Tests without their fixes

No record says which of the new tests had never been seen to fail. So 42 that guard against lost data or wrong answers ran on 748fda27 with the deciding lines of their fix disabled, one fix at a time.
Each has now failed in at least one of its cases. Two first passed without a part of their fix, and were corrected:

- `wrong404sHideNeitherTheLatestBackupFromAReaderNorItsStoreFromAPrune` passed without the reader's second selection, since the catalog's copy, which was added later, made the first selection right. It now hides the copy too, and asserts that the first selection is outdated.
- `consumersOffsetInAnEarlierTopicOfTheNameIsLowered` set the flag itself that `End.withTopic` derives. It now calls that method. It still does not cover the call in `OffsetCommitHandler`.

| Disabled | Tests that fail |
|---|---|
| A prune keeps the backup before any repair, or before damage | `backupBeforeARepairThatLosesAWholeSegmentStays`, `pruneKeepsOnlyTheLastBackupBeforeADamagedChunk` |
| Recoverable bytes do not replace held ones | `everyHeldByteCanBeRestoredFromTheBackupsThatAPruneKeeps` |
| The search for a promotion's own objects | `pruneDeletesNothingOfAPromotedClusterAfterTheLossOfTheLastCatalog`, `backupWritesNothingInAPromotedRepositoryAfterTheLossOfTheLastCatalog` |
| The listing of sources; a reader's second selection | `wrong404sHideNeitherTheLatestBackupFromAReaderNorItsStoreFromAPrune` |
| A candidate does not supersede a source | `sourceIsSupersededOnlyByThePublicationOfTheLastCandidate` |
| The catalog's copy | `repositoryContinuesAfterDamageToItsLastCatalog` |
| The verification and the count of damaged chunks of lost+found | `corruptCopyOfAChunkOfLostAndFoundIsReportedAndReplaced`, `chunkOfLostAndFoundCountsAsDamagedUntilTheSourceHasIt` |
| The parity in a copy | `copyOfATableChunkLacksTheDamageThatItsParityCorrects` |
| A partial backup has the previous start time | `backupHasTheOtherContainersAndThePreviousStartTime` |
| A repair marks a lost origin | `repairMarksACopyWhoseOriginIsLost` |
| A repair replaces lost pins | `lossOfTheTablesKeepsThePinOfAPromotion`, `lossOfTheTablesKeepsThePinOfAnUnprovedImport` |
| A repair keeps the ends of appends | `retentionSplitsNoAppendOfTheOriginalAfterARepair` |
| Lost bytes make a writer's sequence unproved | `writerWhoseLaterAppendIsLostWithItsRowIsRefusedAfterAReopening` |
| Pending deletions in a repair (three rules), a scan and a purge | `repairAppliesPendingDeletionsAndKeepsLaterPuts`, `lossOfTheSplitOfADeletionSuspendsItsSegmentAndKeepsTheLaterPut`, `readersMatchModel`, `restoredSegmentLacksTheAttributesOfAPendingDeletion`, `erasureLeavesNoBoundOfAPendingDeletion` |
| A writer's tombstone proves a lost checkpoint | `lostCheckpointOfAFormat1EpochUndoesNoRemovalOfAWriter` |
| The report of a collected segment | `consumerLearnsOfASegmentWhoseGracePeriodEndedWhileItWasDisconnected`, `consumerWhosePrefixIsNotWatchedLearnsOfACollectedSegment`, `consumerLearnsOfACollectedSegmentAfterARepairHasLostItsRecord` |
| Deferred watches | `consumersThatStartTogetherGetNoErrorForASegmentOfAnotherPrefix` |
| Stored mismatches | `appendBehindAMismatchedResendIsNotStoredByTheNextOwner`, `appendBehindAMismatchedResendIsNotStoredAfterAnotherResendHasMatched`, `appendBehindAMismatchedResendIsNotStoredAfterAnEviction` |
| A mismatch within one request; an unreadable original | `appendBehindAMismatchedResendOfAnUncommittedAppendIsNotStored`, `appendBehindAResendOfAnUnreadableAppendIsNotStored` |
| The probe after a pause in an added bucket | `pausedOwnerAcknowledgesNothingInARetiredBucketAfterTheRepair` |
| The revocation before the seals | `sealsReplaceNoCommittedCopyAfterTheLossOfTheFences` |
| The clock period since `format` | `stepThatAllClocksShareExpiresNothingAtAStartWithoutAClockRecord` |
| The reversal of a false relocation | `stoppedOriginalStartsAfterARelocationThroughAPortForward` |
| The check of generations | `snapshotAtTheOriginalEndpointDoesNotUseTheAddedBucketBeforeOrAfterTheOriginalStops` |
| A topic keeps the leader epoch of its name | `leaderEpochOfANameNeverDecreases` |
| The lowering of a stale Kafka commit | `positionAmongLostRecordsIsLoweredIfItIsCommittedAfterTheRestore`, `consumersOffsetInAnEarlierTopicOfTheNameIsLowered` |
| Only an offset that retention has passed expires | `onlyOldOffsetsThatRetentionHasPassedExpire` |
| The age of a topic with a reused name | `reuseOfANameIsDetectedByANodeWhoseClockIsBehind` |

The new tests of the module `cli`, most of those of `StoreIdentityTest`, and those of availability and memory were not run in this way.

## Duplicated logic

Of the repeated runs of six or more lines since 1519fd35, one in the product was logic: the loop over partitions of `ListOffsets` and `OffsetForLeaderEpoch`, which is now `PartitionQueries`. The others that were read are constructors, overrides and calls with
equal arguments. Kafka's tests now share the closing of their cluster and the lookup of its metrics. Test scenarios still repeat their setup.

## The testers' earlier scripts

On 0e90e667, 83 of the 85 passed, on a loaded machine. The takeover without ZooKeeper is open. The burst on equal nodes drained after 104 s there, against an ideal 35, and passed in one later run on f4168447 with cores of its own.

## Cost

Three alternating runs of `fleet-slice` on a separate machine, in MB per CPU-second, with the p99 in ms:

| Commit | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| 1519fd35 | 169.6, 363 | 199.0, 330 | 203.4, 325 |
| b20676c2 | 193.8, 327 | 193.8, 334 | 189.0, 334 |

The medians give 0.97. The host was contended in the first two runs of 1519fd35, and the third pair gives 0.93. `three-years-slow` passed at f3d42bf9.
