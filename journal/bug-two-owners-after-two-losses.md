# Two lost objects permit two owners of one epoch (open)

**Found by** a model's review, and reproduced in a model and a simulated test.

**Symptom.** The store loses an epoch record and that epoch's journal slot 1 while a contender for the epoch is paused. The contender
creates both again, and serves beside the owner.

**Cause.** These are the only objects that an idle owner has written. Without them the store is exactly as before the claim, so no request
can distinguish the two cases, and a contender must succeed in the first. A third object would only move the limit to three losses.
`model/bucket_loss.pml` verifies the loss of the record alone, and fails with both (`UNSAFE_FIRST_SLOT_LOST_TOO`).

Records of formats 1 and 2 have no confirmation, but no contender for them remains: the upgrade stops all earlier nodes.

**Test.** `LogLossTest.secondClaimantDoesNotServeAfterTheLossOfTheRecordAndItsFirstJournalSlot`, an expected failure.
