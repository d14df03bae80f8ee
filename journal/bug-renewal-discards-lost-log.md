# An owner that left a lost log bucket discarded the last copy of its log

- **Found by** an independent model tester of the operator's tools.
- **Symptom:** after `bucket retire --lost` of the only log bucket under running, idle owners, `repair` reported 415,941 lost bytes, in two runs of about 70 log slots.
- **Cause:** the new bucket record made each owner hand its container to itself before its next checkpoint. A grant passes headers, but not the payloads in memory.
- **Fix:** if a majority of its log buckets is retiring or retired, an owner checkpoints before that renewal.
- **Cost:** the move from such buckets waits for one checkpoint. An owner whose log PUT is refused with a 403 [still fails at once](bug-rejected-log-put-discards-log.md), and so loses its memory; `repair` then seals its segments.
- **Test:** `LogCopyDamageTest.idleOwnerCheckpointsFromMemoryBeforeItLeavesALostLogBucket`.
