# A corrupt log chunk was reported as missing

- **Found by** the container simulation (`DamageIsContained`).
- **Symptom:** the reachable copies of a log chunk were corrupt while a log bucket was down, and the error named an existing object as missing.
- **Cause:** a read that could not wait for the last bucket discarded the failures of the others.
- **Fix:** `LogQuorum` passes the corruption to its caller, which reports that.
- **Cost:** none.
- **Test:** `LogCopyDamageTest.corruptCopiesBesideAnUnreachableOneAreReportedAsCorrupt`.
