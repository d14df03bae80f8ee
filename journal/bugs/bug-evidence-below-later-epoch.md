# Evidence was ignored once the store had a later epoch

**Found by** an independent model tester of the operator's tools.

**Symptom.** An outdated copy on which a test cluster had run served without `accept-restore`. So did a container with lost last log chunks, after a
repair of another object. Acknowledged offsets were assigned again.

**Cause.** The offsets of the evidence applied only if its epoch was the latest. One wrong 404 for a superseded record also voided its attempt id.

**Fix.** `SupersededEpoch` compares the offsets with the ends in the successor's record. A repair's log end cannot serve for that: it can be 544 slots
too high, and after `--object` it is too low if several chunks were lost. A repair therefore records the end that it has accounted for, or that it has sealed the segments.
`repair --object` accepts the log end of an epoch that only repairs follow. If the successor's record is itself damaged, the offsets stay unchecked.

**Cost.** One more GET if the evidence is two or more epochs old, and tag 5 of the epoch record.

**Tests.** `CommittedPositionTest`, `LostTailTest.repairOfAnotherObjectLeavesTheEvidenceInEffect`, `model/restore.pml`, and the mutant `ignore-superseded-position`.
