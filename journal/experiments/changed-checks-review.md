# Review of the checks that changed after d1486607

A model that wrote none of the changes read each removed or changed line of the tests, up to 759f50a3. Expected failures that merely became plain tests are omitted.

| Change | Verdict |
|---|---|
| `TailTest`'s listener inherited an unbounded third buffer | **Was looser.** It now has none by default, and room for one event in the starvation test, which asserts that bound |
| `DamageIsContained` accepted a fault of any one copy of a log chunk | **Was looser.** It again requires a fault of the named copy, or of all others. Its limit on a fault's age is stricter |
| `EpochTransitionTest` expects three more GETs | Still an exact set, but it no longer bounded a handoff's round trips. `checkForAnUnusedEpochAddsNoRoundTripToAHandoff` does |
| `largeReadOutlastsOneSlowResponse` was removed | **Left a gap:** the transport's tests do not show that the read completes. Restored with its 30 s, and a GET that fails after 20 s |
| `flushReturnsWhileCallbackOfEarlierAppendIsBlocked` permits 5 s instead of 1 s | Looser, rightly: the old bound [contradicted a promise](../bugs/bug-flush-waits-for-callbacks.md). A test with a real lock keeps 1 s |
| `StoreIdentityTest` also clears `attempt_id` and `sealed` | Stricter: format 1 has neither field, so the node has less evidence for the same refusals |
| `LostObjects` replaces a re-created epoch record | No invariant changed. It replaces the record only while journal slot 1 is absent, so no owner has served under it |
| `ContainerSimulation` waits for a check without a zombie's PUT | As strict: one timeout, and the same final check |
| `DamagedPayloadTest` deletes the chunk instead of hiding it | As strict: the same assertions. `inheritedLogIsCorruptedOnlyIfNoCopyIsListed` covers wrong 404s |
| `CollectionTest` reads `unreferencedPackBytes` | As strict, on a new field: a range of bytes, and 0 before and after |
| `lostSuspectIntervalsClearAnAgeLimit` selects its table chunk by key | As strict: the same assertions |
| `PackRowTest`, `HttpConnectionTest`, `AppendMemoryTest`, `RestoredStoreRepairTest`, paused restarts in `FailoverScenarioTest` | As strict: new parameters or extracted methods |
| `SecurityEndToEndTest`, `BlockedContainerTest`, `LogCopyDamageTest`, `RepairTest`, `WideBatchClient`, `slowCatchUpsDoNotExcludeLaterOnes`, `journalRecordWhoseGetsAlwaysFailIsReportedAsDamaged`, `ownerWhoseReadsAloneAreRefusedLosesItsContainer`, the fixtures | Stricter |

Each of these fails with its fix removed: `WrongClockTest.stepThatAllClocksShareExpiresNothingOnNodeThatHadNoContainer`, `ClockStepTest`,
`LifecycleTest.pendingClaimHoldsNoTakeoverAdmission`, `TailTest.replayOfShortSegmentsDoesNotStarveALiveSubscription` and `SubscriptionBufferTest`.

## From 01a06dec to 929e7063

A model that wrote none of these changes read them in the same way, without running the mutants or the models. No simulated client or invariant changed.

| Change | Verdict |
|---|---|
| `restored_chunks.pml` drops unpublished chunks also without the journal | **Looser.** It assumes that the next epoch record marks a pending intent. Only mutants reached that branch before; the new repair before an acceptance does too |
| `singleServerMinioIsReportedAsUnsafe`, an expected failure, was deleted | **Not equivalent.** MinIO stays accepted. `MinioWriteBarrierTest` checks the second PUT, but no test in the repository cuts the power |
| `prefetched-log-end` also scans the log before the fences | **Easier to catch:** the mutant now removes two orderings, as the model's does |
| `retired-chunk-referenced` was added, survived, and was replaced by `retired-chunks-ignored` | **Easier to catch.** The repair's second check corrects the first mutant, so no test shows that its first pass copies those chunks |
| `idleNodeVerifiesHealthyStoreWithOneProbeObject` expects `REACHABLE` before `VERIFIED` | Looser in time, rightly: the old sequence [required a bug](../bugs/bug-new-node-verifies-silent-bucket.md) |
| `ReopenedContainerTest` also rejects the checkpoint, and `ownerReopensWithoutZooKeeper` every log PUT | As strict: the same assertions. One rejected PUT no longer ends an epoch, which `LogCopyDamageTest` covers |
| `ClockStepTest` waits one maximum age before its append | As strict: the history from the join would otherwise hide a missing tick |
| `QueryLimiterTest` calls `startListing`, and `BucketSafetyTest` `startSettingsChecks` | As strict: the same assertions on the product's new entry points |
| Expected failures moved to harder cases in `TailTest`, `LostTailTest`, `LostMetadataRepairTest` and `RestoredStoreRepairTest` | Stricter: each earlier case is a plain test |
| `TestCluster.repairContainer` uses the routed store | Stricter: a retirement now affects it, as in the command |
| `handoff.pml`, `lost_chunk_bucket.pml`, `used_epoch.pml` | Stricter: more behaviors under the same assertions |
| `CommandEndToEndTest`, `repairRecoversTheSurvivingCopiesAfterTheLossOfTwoLogBuckets` | Stricter: more cases |
| `SimulatedBuckets`, `SilencingProxy`, `RawConnection`, `RepairCluster`, `TestNode`, `NodeCallTest`, the server's `TestCluster`, `collect-restored-journal` | As strict: new parameters with the old defaults, or extracted methods |

The new `lossOfTheNewestTableChunkRestoresNoDeletedSegmentOfALivePack` may be weak: a similar set-up restored no segment even after the loss of all table chunks.

`verify buckets` once failed `GarbageIsDeleted` with the whole journal of an epoch that had been handed off. Its logs were not kept. By the code, a move between
a container's audit and the listing has that effect. A container's collection, audit and listing are now repeated if its epoch changed meanwhile, at most twice. The checker is unchanged.
As a model reviewer required, a pack or segment chunk in any listing still fails it.
