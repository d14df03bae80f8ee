# A checkpoint reads every level of the tables for each range deletion

Found while fixing [the stall of event times](bug-event-times-stall-many-segments.md). Open.

**Symptom.** If most segments of a container delete a range of attributes between two checkpoints, each checkpoint reads a block of every level for each of them, even for an empty range.
That is up to the whole table. The reads take 8 MiB in a round trip. With 200,000 segments and a range deletion on every second append, the rate held for the 330 s of one run, while the GETs rose from 45 to over 100 a second.

**Cause.** A checkpoint turns a range into tombstones, so it must find the stored rows.

**What was fixed.** Late event times delete single keys, which needs no read, unless they pass more than seven entries. Ranges of applications remain. The size of a range [no longer matters](bug-old-event-time-stalls-container.md), but their number does.

**What stands in the way.** Deferring every range would only move the reads to marking, and add one of the pending deletions for each put. Range tombstones that merges apply would remove them, and need a version in every row. Stopping at the newest level that has a lower entry of the event time index would be wrong for an
import, which writes the highest entries first.

**Test.** `AttributeLoadTest.checkpointReadsLittleForDeletionsOfEmptyRanges`.
