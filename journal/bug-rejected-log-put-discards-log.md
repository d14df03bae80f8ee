# A 403 from the only log bucket discarded the owner's copy of the log (partly open)

- **Found by** the model that fixed [the renewal after the loss of a log bucket](bug-renewal-discards-lost-log.md).
- **Symptom:** the only log bucket lost its objects, and answered a log PUT with 403. The acknowledged appends since the last checkpoint were lost, although a running owner had them.
  Step 1 of [the procedure for that loss](../docs/buckets.md#loss-of-the-only-log-bucket) can cause this 403.
- **Cause:** a rejected log PUT terminated the container at once, which released the live log in its memory. A PUT without an answer could have the same effect:
  the controller may move a stalled container after 6 s, and a periodic checkpoint takes up to 15 s to start.
- **Fix:** after a rejected log PUT, the owner checkpoints its committed log, and repeats the PUT meanwhile. A rejection terminates it only once the live log is empty, or a handoff has
  stopped its checkpoints. It also checkpoints as soon as a majority of its log buckets is unreachable, which takes about 2 s.
- **Failed attempt:** the first version closed the log at the rejection. An independent model tester found that one 403 then stopped all appends for as long as the checkpoint's PUTs failed.
- **Regression:** the repeated PUT could reach the bucket after its retirement, and its different error discarded the log 2 minutes later if the checkpoint still failed.
  An independent model tester found it; that error now counts as a rejection too. The status page also blamed the clocks for the pause of retention.
- **Rejected:** repeating the PUT without limit, since a 403 may be particular to one node.
- **Cost:** the takeover after a rejected log PUT starts one checkpoint later. An outage of the log buckets causes one checkpoint in each container.
- **Limit:** an owner that crashes or hands off before that checkpoint, or whose checkpoint is rejected too, still loses the only copy. `repair` then reports and seals its segments.
- **Changed test:** `ReopenedContainerTest` relied on this bug to end an epoch whose checkpoint was stalled. It now also rejects that checkpoint; its assertions are unchanged.
- **Tests:** in `LogCopyDamageTest`: `ownerKeepsItsLogIfItsLostLogBucketRejectsAPut`, `ownerKeepsItsLogWhileItsPutReachesARetiredBucket`, `ownerCheckpointsBeforeALostLogBucketCausesItsFailover`,
  `rejectedLogPutIsRepeatedWhileItsCheckpointIsStalled` and `rejectedLogPutEndsAHandoffThatHasStoppedTheCheckpoints`.
  `handoffDirectlyAfterTheLossOfTheOnlyLogBucketKeepsTheLog` is an expected failure. A checkpoint before every handoff was not tried.
