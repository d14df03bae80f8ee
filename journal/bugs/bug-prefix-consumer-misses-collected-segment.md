# A prefix consumer missed a whole segment without an error

Found by an independent model tester. A segment was created, expired and deleted by `--delete-empty` while the consumer was disconnected for 100 s.

**Cause.** That deletion had no grace period, so its row was collected at once, and nothing recorded that the segment had existed.

**Fix.** It has the grace period of every other deletion. The consumer discovers the segment, and gets an error for its bytes.

**Cost.** The row and the attributes stay for 24 hours, and the empty segment is listed as recoverable.

## Beyond the grace period

A consumer that was disconnected for longer still missed such a segment. Format 11 fixes that. These options were compared by analysis, and only the last was built:

| Option | Verdict |
|---|---|
| Report a gap in the ids above the discovery mark | Segment ids and writer generations share one counter, so each `OpenWriter` leaves a gap |
| Report a position that is older than the grace period | It would fail every consumer that returns after a day |
| Store the highest collected id | Consumers of other prefixes get false errors. It remains as the fallback |
| Keep each name for good | It grows without a bound, and an erasure must remove names |
| Keep hashes of all prefixes of each name, or a sketch of them | Whatever answers for every prefix reveals an erased name, at 256 queries for each byte |
| **Store the highest collected id for each subscribed prefix** | Chosen (`PrefixWatches`). It is exact, bounded, and has no name |

The node sends a discovery with an empty name and then `REMOVED` with an error, which released clients already handle. No session waits for the row of its prefix.

**Cost.** One publication in each container for the first session of a prefix, and about 25 bytes. Marking makes two cached lookups for each distinct length of the watched prefixes.

**Tests.** The four tests of `PrefixTest` whose names start with `consumerLearns` or `consumerWhosePrefix`, and `collectedSegmentIsNotReportedIfItWasDeliveredEmptyEarlierOrOutsideTheScope`.
