# A 403 from the only log bucket discarded the owner's copy of the log

- **Found by** the model that fixed [the renewal after the loss of a log bucket](bug-renewal-discards-lost-log.md).
- **Symptom:** the only log bucket lost its objects, and answered a log PUT with 403. The acknowledged appends since the last checkpoint were lost, although a running owner had them.
  Step 1 of [the procedure for that loss](../../docs/buckets.md#loss-of-the-only-log-bucket) can cause this 403.
- **Cause:** a rejected log PUT terminated the container at once, which released the live log in its memory. A PUT without an answer could have the same effect:
  the controller may move a stalled container after 6 s, and a periodic checkpoint takes up to 15 s to start.
- **Fix:** after a rejected log PUT, the owner checkpoints its committed log, and repeats the PUT meanwhile. A rejection terminates it only once the live log is empty, or a handoff has
  stopped its checkpoints. It also checkpoints as soon as a majority of its log buckets is unreachable, which takes about 2 s.
- **Failed attempt:** the first version closed the log at the rejection. An independent model tester found that one 403 then stopped all appends for as long as the checkpoint's PUTs failed.
- **Regression:** the repeated PUT could reach the bucket after its retirement, and its different error discarded the log 2 minutes later if the checkpoint still failed.
  An independent model tester found it; that error now counts as a rejection too. The status page also blamed the clocks for the pause of retention.
- **Rejected:** repeating the PUT without limit, since a 403 may be particular to one node.
- **Cost:** the takeover after a rejected log PUT starts one checkpoint later. An outage of the log buckets causes one checkpoint in each container.
- **Limit:** an owner that crashes before that checkpoint, or whose checkpoint is rejected too, still loses the only copy. `repair` then reports and seals its segments.
- **Changed test:** `ReopenedContainerTest` relied on this bug to end an epoch whose checkpoint was stalled. It now also rejects that checkpoint; its assertions are unchanged.
- **Tests:** in `LogCopyDamageTest`: `ownerKeepsItsLogIfItsLostLogBucketRejectsAPut`, `ownerKeepsItsLogWhileItsPutReachesARetiredBucket`, `ownerCheckpointsBeforeALostLogBucketCausesItsFailover`,
  `rejectedLogPutIsRepeatedWhileItsCheckpointIsStalled` and `rejectedLogPutEndsAHandoffThatHasStoppedTheCheckpoints`.

## A handoff before that checkpoint

A routine move, a graceful stop or a renewal also freed the last copy, since a successor gets only headers.

| Option | Clients wait for | Verdict |
|---|---|---|
| Read the last slot before the grant, and checkpoint only if that fails | One GET | A loss between that read and the successor's first checkpoint still loses the log |
| Copy the remaining slots to a chunk bucket, and name the copies in the epoch record | One round of PUTs | A node that stops without a target creates no record. It also adds objects that a repair and the collector must know |
| **Checkpoint while serving, and again after the log has stopped** | One small checkpoint | Chosen (`HandoffCheckpoint`). It adds no stored state, and the successor inherits no log |

- **Cost:** only with one separate log bucket. In 21 simulated handoffs under load, the owner refused requests for a median of 335 ms and at most 535. Without a separate log bucket, it was 100 and 150.
- **Failed attempt:** a container whose checkpoints stall must still move, so the first version waived the wait after 5 s if the log bucket counted as reachable.
  An idle owner had not noticed the loss by then, and discarded the log. A waiver now needs a GET that finds the last slot.
- **Limit:** the log is still lost if the bucket is lost after such a waiver, or while the journal's bucket is unreachable too.
- **Tests:** `handoffDirectlyAfterTheLossOfTheOnlyLogBucketKeepsTheLog`, and `HandoffCheckpointTest`, which loses the bucket at a random time around a handoff under load. `model/handoff_checkpoint.pml`,
  with the mutants `handoff-skips-last-checkpoint` and `stall-waives-lost-log`.

## A rejected checkpoint

A rejected PUT of the checkpoint itself also ended the epoch. The owner's sessions now repeat it while a majority of its separate log buckets is unreachable or inactive, and its live log is not empty.
A handoff already waits in that state, and no successor could read the log.

- **Failed attempt:** a retry loop above the sessions lost the request's class and its cancellation.
- **Before the loss is noticed,** a rejection still discarded the log, and an emptied bucket that answers is never noticed. Repeating the PUT without limit would let a 403 that is particular to one node delay the takeover.
  So a rejection now starts the GET that waives a handoff's checkpoint, and ends the epoch only once that has found the first and the last slot.
  The first version read only the last, which a later append stores in an emptied bucket. A model reviewer found that; `ownerKeepsItsLogIfAnEmptiedBucketHasOnlyItsLaterSlots` shows it.
- **Cost:** with one separate log bucket, a rejected checkpoint ends the epoch up to 2 s later.
- **Limit:** a crash, and the two cases of a handoff above, still lose the only copy.
- **Tests:** in `LogCopyDamageTest`, `ownerKeepsTheLogOfALostBucketWhileItsCheckpointIsRejected`, `ownerKeepsItsLogIfACheckpointIsRejectedBeforeItNoticesTheLoss` and `rejectedCheckpointEndsTheEpochIfTheOnlyLogBucketHasTheLog`.
