# Retention kept owners in a lost log bucket

- **Found by** an independent model tester of the operator's tools.
- **Symptom:** the procedure for the loss of the only log bucket, followed with all clients stopped, sealed 32 of 64 segments. If the bucket answered 403, as many lost acknowledged appends.
- **Cause:** retention truncates through the log, so an owner without clients still sent a log PUT. A 403 [discarded its log](bug-rejected-log-put-discards-log.md).
  An unanswered PUT kept it from handing the container to itself, so the container needed a repair.
- **Fix:** the owner checkpoints in both cases, which ends the loss. Retention also pauses while a majority of the log buckets is unreachable or retired.
- **Cost:** the status has `retention_paused` during such an outage.
- **Limit:** a truncation that starts before the bucket is known to be unreachable still makes the container need a repair. That loses nothing, but seals its segments.
- **Test:** `LogCopyDamageTest.retentionDoesNotKeepAnOwnerInALostLogBucket`.
