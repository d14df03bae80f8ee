# A prefix consumer missed a whole segment without an error

Found by an independent model tester. A segment was created, expired and deleted by `--delete-empty` while the consumer was disconnected for 100 s.

**Cause.** That deletion had no grace period, so its row was collected at once, and nothing recorded that the segment had existed.

**Fix.** It has the grace period of every other deletion. The consumer discovers the segment, and gets an error for its bytes.

**Cost.** The row and the attributes stay for 24 hours, and the empty segment is listed as recoverable.

**Remains.** A consumer that is disconnected for longer than the grace period still misses such a segment. No fix exists within the stored format:

| Option | Why not |
|---|---|
| Report a gap in the ids above the discovery mark | Segment ids and writer generations share one counter, so each `OpenWriter` leaves a gap |
| Report a position that is older than the grace period | It would fail every consumer that returns after a day, in each container, and a strict listener could never resume |
| Keep each name for good | It grows without a bound, and an erasure must remove names |
| Store the highest collected id, and report it if it is not below the mark | It needs a new counter, which repair must rebuild, and marks that advance with other prefixes' segments. The error would still be false for other prefixes. This is the next step |

**Tests.** `PrefixTest.consumerLearnsOfASegmentThatExpiredWhileItWasDisconnected`, and an expected failure for a disconnection beyond the grace period.
