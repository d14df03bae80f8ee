# The audit and fsck read an epoch record for each slot

**Found by** the container simulation. A run with 200 epochs exceeded the event limit, and 60% of its store checks' events were these loads.

**Cause.** `KeyClassifier` cached a record only after its load, so every concurrent classification repeated the table lookup and the GET.

**Fix.** They share one load. No cost.

**Test.** `AuditTest.concurrentClassificationsShareTheReadOfAnEpochRecord` (51 GETs before, 6 now).
