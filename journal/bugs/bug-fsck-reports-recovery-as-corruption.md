# `fsck` reports the recovery of a deleted segment as corruption

**Found by** an independent model tester, with plain use: `segment recover` of a deleted segment, and `fsck` before the next checkpoint.

**Effect.** `fsck` exited with 7 and called an intact log chunk corrupt. `repair` then rebuilt the healthy container, and lost no byte.

**Cause.** A recovery renews the grace periods of its source. Three places listed the operations that may follow a deletion, and the one in `fsck` lacked this operation.

**Fix.** `LogOperation.canFollowDeletion` is the only list.

**Test.** `RecoverableBytesRepairTest.fsckAcceptsTheRenewalOfADeletedSegmentInTheLiveLog`.
