# Two lost objects permit two owners of one epoch

**Found by** a model's review, and reproduced in a model and a simulated test.

**Symptom.** The store loses an epoch record and that epoch's journal slot 1 while a contender for the epoch is paused. The contender
creates both again, and serves beside the owner.

**Cause.** A claimant relied on these two creates alone. The first analysis proved that no fix exists for an idle owner, and overlooked that the
contender also served beside an owner that had written thousands of objects, or had a successor.

**Fix.** While it writes slot 1, a claimant reads journal slot 2, log slot 0 and the next epoch's record, and stops if one exists. Each of the first two is collected only after
the next exists. In a store of one bucket, an owner that has acknowledged anything has therefore left one of them.

**Second fix.** The claimant's PUT of slot 1, or one of its reads, could be delayed until an owner had written, so that the other reads were outdated. After a round of over 1 s,
the claimant now repeats the reads, one at a time, in the order in which the keys are collected.

**Cost.** Up to three GETs for each claim or handoff, in the round of that PUT. After a slow round, up to three more GETs and rounds.

**Third fix.** A claimant records its claim in [the witness](../decisions/witness.md), which accepts one for each epoch. That closes these cases, which no read of the store can:

- *An owner that has written nothing else.* Without the two objects, the store is exactly as before the claim. No request can distinguish the two cases, and a
  contender must succeed in the first. A third object would only move the limit to three losses.
- *Later slots in other buckets.* Only the lost objects and the snapshots in that journal name the owner's buckets. A claimant would have to wait for every bucket, so one outage would stop all
  takeovers. It reads only the record's bucket. Its refusal would not suffice either, since the next takeover follows the second record to other buckets.
- *A round that seems fast.* The owner's first writes and the loss of slot 1 can fall within that second, or within a suspension that the claimant's monotonic clock misses.
  Ordering the reads in every claim would close that, and add three rounds to the documented bound of a takeover. It was not built.

Records of formats 1 and 2 have no confirmation, but no contender for them remains: the upgrade stops all earlier nodes.

**Tests.** `LogLossTest.secondClaimantDoesNotServeAnEpochThatHasAcknowledgedAppends` and `claimantWhoseFirstJournalSlotIsDelayedDoesNotServeAUsedEpoch`,
`model/used_epoch.pml`, and the mutants `serve-used-epoch` and `trust-slow-claim-round`.
The third fix has `LogLossTest.secondClaimantDoesNotServeAfterTheLossOfTheRecordAndItsFirstJournalSlot`.
