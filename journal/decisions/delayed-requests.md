# Delayed requests

## Problem

The client treated every mutation as safe to retry because it was idempotent. That covers two copies in a row, but not
a copy that arrives after a different request. A delayed `SetRetention` could restore a short policy and truncate data.
The same defect let `SetRetentionPaused` resume retention, `OpenWriter` fence a live writer, `CreateSegment` restore a
deleted name, and a move or drain repeat. Seal and delete are safe, since ids are never reused.

A wrong guess: truncation looked safe because it is monotonic. But a retry can be refused as above the length while the
first copy applies later, so the client now reports that outcome as unknown.

## Options

| Option | Result |
|---|---|
| A deadline in each request | Rejected: safety would depend on clocks |
| Only the token of the last request | Recognizes a retry, but not a copy that follows another caller's request |
| A stored row for each deleted name | Rejected: unbounded, or needs an expiry |
| An expected version, which a refusal returns | Chosen. Only a call in progress can learn a newer version |

The cost is one more round trip, except for a new writer and for a create with a cached version. Setting an unchanged
policy is now logged, since it must outdate undelivered requests too. Versions of names are in memory and include the
epoch, so a create that is still retrying cannot tell a takeover from a deletion, and creates the name again.

## A create applies at most once

That last case was a wrong result: one call could create two segments, and undo another client's deletion. The client now keeps
its version after a lost reply, as it does for `SetRetention`. That alone would have failed every create that a crash interrupts,
so versions had to survive a takeover.

| Option | Result |
|---|---|
| A stored count of deletions | Rejected: a node of the earlier release would delete without counting, during an upgrade |
| The commit time as the version | Rejected: two chunks can have the same time |
| The log slot as the version | Chosen, and the only one built. The inherited log gives the successor the recent deletions, and nothing new is stored |

The client's version cache is gone, since a cached version soon precedes the live log. Every create therefore takes two round
trips, as a client's first in each container already did. After a lost reply, the outcome is reported as unknown without a deletion
of the name in three cases: a deletion with the same hash (1 in 1,024), a checkpoint and then a takeover, or two takeovers of an idle
container, each before the retry is answered.

The first version of this change was itself wrong. Removing the cache left the optional field absent in the first attempt, which a node
then applied unchecked. The scripted node did not notice, nor did two reviews; `CreatesApplyAtMostOnce` did, on real machines. `drainNode` had
always had the same defect. `UnaryOperation` now sets version 0 for every versioned call.

Review found that `SEGMENT_EXISTS` or `SEGMENT_NOT_FOUND` can answer the retry of a call that applied to a segment which was then
deleted. Reporting an unknown outcome there would hide the one fact that the caller needs, and no effect survives the deletion, so
`RequestRefusedException` now states exactly that.

## Offsets after a client restart

The client advanced `acknowledged_sequence` when a reply reached its event loop, before the callback thread completed
the future. A crash in between lost an offset that the application had never seen. It now advances after the future's
callbacks, and the window of 1,024 appends starts there. That rule alone would deadlock a callback that waits for buffer
space, so the window ignores delivery while a callback waits inside the client. Always keeping 1,024 offsets in every
writer row was rejected for its size, without a measurement.
