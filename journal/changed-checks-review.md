# Review of the checks that changed after d1486607

A model that wrote none of the changes read each removed or changed line of the tests, up to 759f50a3. Expected failures that merely became plain tests are omitted.

| Change | Verdict |
|---|---|
| `TailTest`'s listener inherited an unbounded third buffer | **Was looser.** It now has none by default, and room for one event in the starvation test, which asserts that bound |
| `DamageIsContained` accepted a fault of any one copy of a log chunk | **Was looser.** It again requires a fault of the named copy, or of all others. Its limit on a fault's age is stricter |
| `EpochTransitionTest` expects three more GETs | Still an exact set, but it no longer bounded a handoff's round trips. `checkForAnUnusedEpochAddsNoRoundTripToAHandoff` does |
| `largeReadOutlastsOneSlowResponse` was removed | **Left a gap:** the transport's tests do not show that the read completes. Restored with its 30 s, and a GET that fails after 20 s |
| `flushReturnsWhileCallbackOfEarlierAppendIsBlocked` permits 5 s instead of 1 s | Looser, rightly: the old bound [contradicted a promise](bug-flush-waits-for-callbacks.md). A test with a real lock keeps 1 s |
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
