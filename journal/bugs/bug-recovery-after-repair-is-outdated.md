# A segment that was recovered after a repair silently lacked attributes or appends

- **Found by** a model that listed the documented limits.
- **Symptom.** `segment recover` succeeded, although a lost object may have had the deleted segment's attributes or last appends. Only the repair's report had said so.
- **Cause.** A repair suspended only live segments.
- **Fix.** Such a deleted segment stays suspended. Its recovery fails with `SEGMENT_SUSPENDED`, `repair status` lists it, and its grace period does not end. Any action of `repair resolve` ends
  the suspension and leaves it deleted, so that a decision on a later segment of the same name discards nothing.
- **Test.** `RecoverableBytesRepairTest.deletedSegmentWhoseAttributesMayBeLostIsReported`.
