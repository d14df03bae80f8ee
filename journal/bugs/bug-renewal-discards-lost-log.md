# An owner that left a lost log bucket discarded the last copy of its log

- **Found by** an independent model tester of the operator's tools.
- **Symptom:** after `bucket retire --lost` of the only log bucket under running, idle owners, `repair` reported 415,941 lost bytes, in two runs of about 70 log slots.
- **Cause:** the new bucket record made each owner hand its container to itself before its next checkpoint. A grant passes headers, but not the payloads in memory.
- **Fix:** if a majority of its log buckets is retiring or retired, an owner checkpoints before that renewal.
- **Cost:** the move from such buckets waits for one checkpoint. A log PUT that is refused with a 403 was [a separate bug](bug-rejected-log-put-discards-log.md).
- **Test:** `LogCopyDamageTest.idleOwnerCheckpointsFromMemoryBeforeItLeavesALostLogBucket`.
