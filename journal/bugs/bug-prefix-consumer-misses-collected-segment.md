# A prefix consumer missed a whole segment without an error

Found by an independent model tester. A segment was created, expired and deleted by `--delete-empty` while the consumer was disconnected for 100 s.

**Cause.** That deletion had no grace period, so its row was collected at once, and nothing recorded that the segment had existed.

**Fix.** It has the grace period of every other deletion. The consumer discovers the segment, and gets an error for its bytes.

**Cost.** The row and the attributes stay for 24 hours, and the empty segment is listed as recoverable.

**Remains.** A consumer that is disconnected for longer than the grace period still misses such a segment. The gap in the ids shows that some segment was collected, but not its name, so an error would be false for every other prefix. Keeping each name for good would grow without a bound.

**Tests.** `PrefixTest.consumerLearnsOfASegmentThatExpiredWhileItWasDisconnected`, and an expected failure for a disconnection beyond the grace period.
