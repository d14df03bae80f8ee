# Subscriptions to a prefix

## Problem

A consumer of a fleet needed one subscription for each segment, and polled `listSegments` for new ones. At 250,000 subscriptions on a node
the tail p99 was 17 to 27 s. Each costs 384 bytes of the 77 MB budget for calls, so that many do not fit: the refused ones retry.

## The position

The wish was a position whose size follows containers, such as a log position. To resume from it, the owner must find each segment's
length at that position. Today that is known only while the log chunk is live, at most 15 s: a checkpoint keeps 16 time samples for an extent, and
compaction thins them again.

This is a lower bound, not a gap in the code. Two histories can have the same final bytes and differ in which appends of N segments
preceded a position. So either the position has at least N bits, or the store keeps the order of the commits for as long as the position is valid.
The options below were estimated, and only the last was built.

| Option | Position | Who pays | Why not |
|---|---|---|---|
| Keep log chunks for a time | 24 bytes a container | Twice the storage for that time | Expires. Erased bytes and names stay. Changes the rules of deletion |
| A table of changes: segment, offset and length for each section | The same | About 8 bytes for each section, whether or not a consumer ever stops: 14 GB a day for 200,000 segments with an append every 10 s, before table merges | Expires. Brings back rows for each segment and checkpoint. Needs the names of deleted segments. A repair rebuilds the tables, and ends every position. A far-behind consumer still has to read by segment, since compaction has regrouped the bytes |
| An exact time index in each extent | The same | 3 to 4 bytes for each section, for ever | A new chunk format, and a read of every extent's index to resume |
| A commit time, looked up in today's index | 8 bytes | Nobody | Not exact: up to 29 s early after compaction. The consumer must drop the repeats, for which it needs the offsets |
| Offsets stored by the cluster, under a consumer's name | A name | The same bytes as below, in the tables, for each commit of a position | Not atomic with the consumer's results. Needs expiry, grants, backup and repair |
| **An offset for each segment** | 3 to 7 bytes a segment | The consumer, when it stores one | Chosen |

The chosen position never expires, needs no stored format, and gives an exact fork offset for each segment after a restore. The client also checks
the contiguity of each segment against it, so a defect of a node cannot skip bytes silently. Its costs: 1 MB for 200,000 segments, an
upload and a scan of the container's segment rows for each call, and no record of a segment that lives and is collected between two calls.

A *discovery mark* completes it. Ids increase, so one number tells a deleted segment that the consumer has finished from one that it has never seen.

## The node

The cursors are arrays, and double as the index of the matching ids, since log headers have no names. Commits update them even while the consumer
stalls, so a connected consumer never needs a second scan, and learns the final length of each deleted segment.

`TailRegistry` was not reused for the backlog. Each of its catch-ups looks its segment up twice, and then searches the live log to become live,
which a cursor does not need.

Damage blocks one segment, not the subscription: otherwise one lost block would stop the alerts of a whole fleet.
