# An object that the store could not read was taken for an outage

- **Found by** independent model testers of the core and of the operator's tools.
- **Symptom.** MinIO answers 503, or cuts the body, for an object that has failed its own checksum. Requests that needed the object waited without end, no status named it, and `fsck`, `repair` and `export` fail.
- **Cause.** Each of those failures is transient by its status, and nothing compared one key with the rest of its bucket.
- **Fix.** `OwnerObjectStore` reads a chunk in 3 rounds of 10 attempts. Between them it reads the bucket's cluster record, which blocks throughout an outage.
  After two such reads the status names the chunk, and the request fails with a retryable error. The failure counts as a refusal, so nothing is given up
  or deleted. Compaction's asynchronous GET, which held the node's compaction memory without end, falls back to that read after 30 attempts.
- **Failed attempt.** On a real MinIO with 8 bytes of a part file zeroed, the first version's status was empty again at once: `DamageMonitor` read only
  the last byte, which MinIO served. It now repeats the range that failed.
- **Rejected.** MinIO's error code is the same when its drive is offline. A permanent error would be wrong under heavy throttling, which can
  also fail 60 attempts. A timeout cannot tell a failing GET from a queued one.
- **Cost.** Each request for such a chunk takes about 20 s to fail. Each of up to 4 such chunks adds about 10 s and 32 GETs to a pass of `DamageMonitor`.
- **Takeovers.** A takeover's GETs of records and log headers are still retried without limit, since they decide fencing and commits. After 60 s in which the bucket was reachable, the status names the key.
  It does not count as damaged metadata, so failover continues.
- **Tools.** `ToolObjectStore` repeats the bounded retries three times, each followed by eight GETs of an absent key that extends its key. `fsck` then reports the object and continues, and `export` names it.
  The first version probed the epoch's fence once, and an independent model tester got intact chunks reported by throttling only the segments' prefix.
  `repair` names it, says how to continue, and gives nothing up.
- **Log chunks.** A second fix applies the owner's limit to a log chunk of one copy. As after a 403, its checkpoint records damaged extents that keep the chunk, and compaction
  rewrites them once it is readable. The verification of an owner's own slot still repeats a refused read without limit. With three copies, the owner reads another one, and waits if
  none answers. `fsck` now reports such a copy in a log bucket.
- **Failed attempt.** With the same failure for log copies as for other objects, `repair` stopped before its quorum could decide, and `repairOmitsAFencedCopyBesideTwoSeals` failed.
  For `repair`, such a copy therefore stays one that does not answer.
- **Tests.** In `PersistentStoreFaultTest`: `objectWhoseGetsAlwaysFailIsReportedAsDamaged`, `compactionKeepsAPackWhoseGetsAlwaysFail`,
  `objectStaysReportedWhileOnlyGetsOfItsStartFail`, `outageOfAllGetsIsNotReportedAsDamage`, and `journalRecordWhoseGetsAlwaysFailIsReportedAsDamaged`.
  In `RepairTest`: `toolsNameAnObjectWhoseGetsAlwaysFail` and `exportNamesAnObjectWhoseGetsAlwaysFail`.
  `PersistentStoreFaultTest.inheritedLogChunkWhoseGetsAlwaysFailIsReportedAsDamaged` and `LogCopyRepairTest.fsckNamesALogCopyWhoseGetsAlwaysFail` cover log chunks,
  and `PersistentStoreFaultTest.ownerAwaitsTheGetsThatVerifyItsOwnLogSlot` the exception.
