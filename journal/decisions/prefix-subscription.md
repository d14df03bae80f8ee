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

The simulation found one defect before the first commit: the load marked the removed cursor of a deleted segment as pending, and the failure
of its read then stopped the container. A defect in a delivery now ends only its subscription.

## Measurements

At 8e72193a, on an idle 32-core machine. Three benchmarks ran at a time, each always on the same ten cores, so a difference between the sets of cores
would show as one between the versions.

| Workload | Version | Appends a CPU-second | Steady p99, ms | Tail p99, ms | Crash stall, ms |
|---|---|---|---|---|---|
| `vehicles-slice` | 9b870776 | 39,100; 37,400; 36,200 | 357; 348; 316 | 352; 345; 314 | 1,912; 1,672; 1,528 |
| The same | 8e72193a | 34,500; 30,700; 30,200 | 566; 593; 518 | 563; 586; 514 | 2,214; 2,057; 2,031 |
| With one prefix consumer instead | 8e72193a | 29,600 | 396 | 391 | 1,973 |
| Without subscriptions | 8e72193a | 36,500 | 349 | | 1,836 |
| `prefix-consumers`, 35 s | 8e72193a | 9,100 | 404 | 402 | |

- With three consumers of 200,000 segments, the tail p99 equals that of the acknowledgements. Their deliveries were 5% of the node's samples; loads of uncached rows were 53%.
- 8e72193a is slower than 9b870776 on `vehicles-slice`. The cause is not isolated. Its p99 rises only with single subscriptions.
- A delivery costs about 6 microseconds for 2 KB on either kind of subscription, a sixth of the node's time. I had expected the prefix subscription to be cheaper.
  The guess is that gRPC's two copies cost what the batching saves; that is not profiled.
- On a loaded machine, three consumers of 50,000 segments caught up in 12 s after a pause of 35 s. A third of that work was the lookup of each segment in the live log and the tables.

## The load generator

It compared deliveries by visiting every subscription 20 times a second, and a sender computed the popularity of all segments at each start and shift.
A sender also needs about 12 microseconds for an append among many writers, so its quota of 80,000 a second took a whole core. These three were changed together, and their gains
were not measured alone. On the idle machine, the old generator kept up with `vehicles-slice` too: both have a send lag of 2 ms at the 99th percentile, and the new one takes 14% more CPU time.
Two generators with 250,000 segments and 500,000 writers at 10,000 appends a second had a lag of 12 ms on four shared cores. The run took 5 minutes, of which 1.5 were the set-up, and 2 the checks.

## Defects that an independent test found

- **The mark after a restore.** It was compared with the new ids, which are all higher. Each segment that a consumer had finished, and whose row the grace period still
  kept, was discovered again and reported as deleted before its delivery. The mark is now translated to stored ids through the history that issued it. A segment with a later fork existed again after
  that history, so it is still reported. A mark above all issued ids, which a second restore of one backup can produce, had hidden every deleted segment, and now hides none.
- **The command's first second.** Its file had the position `atEnd` until the first periodic store. After a SIGKILL at offset 380, the next run started at 480. It now stores the position before each
  container's first data line. Waiting for `whenStarted` instead would let one unavailable container stop all output.
