# Design review: reads and subscriptions

The review followed a range read and a subscription from the client to the store and back. It found no wrong or stale answer,
and no leaked buffer. Its faults were memory outside the budgets, and a retry loop.

## Structure

| Finding | Change |
|---|---|
| `core.segment` also held queries, tails and the location of bytes | `core.query` and `core.tail` call `core.read`, which reads `core.segment`. The layer rule enforces that order |
| `SegmentSource` located bytes, opened readers and counted deliveries | `SegmentReaders` is the package's entry point, and four types became package-private |
| `TailRegistry` held the session operations, delivery and catch-up | `TailRegistry`, `CatchUpScheduler` and `TailDispatcher`, which call each other in that order |
| `server.rpc` had 23 classes with five jobs | `server.listener`, and `server.rpc` with `call`, `append` and `read` |
| `RangeReadHandler` passed a call's state through its parameters | One `RangeReadCall` for each call, as for the other streams |
| Four copies of the dispatch of a unary call | `serveUnaryCall` |

`chunk`, `table`, `metadata`, `server.memory` and the client's readers kept their structure.

## Bugs

| Bug | Evidence without the fix | Fix |
|---|---|---|
| A read's first buffer left the budget before ownership was confirmed. A budget without charges grants everything, so in a store outage 4,096 reads of recent data could hold 4 MiB each | `LongReadTest`: 49,999 bytes with a budget of 5,600 | The prefetch only starts requests |
| A short read was charged its length, but holds all that its checksums cover | The same test: 51,497 bytes, with both faults present | `Fragment.minBufferBytes` |
| A finished call released its send budget while gRPC still queued its responses for a stalled client | `StalledReaderTest`: 260 MB after 1,000 reads, with a budget of 192 MiB | The charge lasts until the stream closes |
| A few dozen stalled subscription streams could keep the send budget exhausted indefinitely | By reading | `SendBudget` resets stalled streams when it must refuse another |
| A subscription that the budget refused read its data again at once, since its empty stream counted as drained | `StalledReaderTest`: attempts less than 20 ms apart | Only a stream with unsent bytes awaits a drain |
| Unary queries wait for the store after their cancellation, and had no bound | By reading | `QueryLimiter` |
| A cancelled read was counted as an `OVERLOADED` error | By reading; it has no test | It ends silently |
| gRPC logged a stack trace whenever Netty discarded the responses of a cancelled stream | `StalledReaderTest` | `CancellationLogFilter` drops that one message |

gRPC has no method that resets a server's stream. A marshaller that throws would do it, but logs a warning, so `StreamResetter` cancels
a parent context with a timeout. A timer after every call was rejected: it would also end slow calls on a node that has memory to spare.
The reset and the budget's choice of streams are tested separately, since a test of both would wait for 10 s.

## Resident memory

The target of 2,048 MB is 1,953 MiB. Native memory tracking and `smaps`, at a peak of 1,975 MB in `verify outage`, showed 512 MiB of heap,
1,190 of the region, 10 of other direct memory, and 171 for the JVM, of which 65 are the AOT cache. A full pool of 1,280 MiB would be 2,058 MB.

| Pool | Peak RSS in `verify outage --seconds 60`, MB (5f5c65a with AOT caches, alternating, busy machine) |
|---|---|
| 1,280 MiB | 1,990, 1,948, 2,031 |
| **1,152 MiB** | 1,830, 1,835, 1,900 |

A full pool now comes to 1,924 MB, and one run of `verify overload` peaked at 1,818 MB. The cost is a tenth of the append budget.

The bound is [still not absolute](../decisions/memory-pool.md). If unread streams, partly received requests and the first requests of compaction and recovery
all peaked together above a full pool, they would exceed the remaining 118 MiB.

## CPU time of a random read

One node served 500 reads of 64 KiB a second, nine tenths from 100,000 preloaded chunks a container, beside 1 MB/s of appends. In a profile
with 24 cores (13,093 samples), futex calls took 20%, socket writes 9% and the compilers 8%. The query with its table lookups took 8%, and
copies and checksums in the JVM about 1%. The cost is the many short turns of virtual threads, each of which wakes a carrier.

da0d88c removed the avoidable ones: it opened the read on the event loop, and returned the last buffers without a task.

| Variant | Node CPU-seconds for 15,000 reads (4 cores of a busy machine, no AOT cache, alternating, all valid) |
|---|---|
| **Straight-line tasks** | 21.39, 21.67, 21.44 |
| da0d88c | 19.26, 21.69, 21.58 |

One pair in three is no gain, so the next commit removed it. A real gain needs table and chunk reads without tasks, which was not built.

## Left as it is

- Unary responses that a stalled client leaves unread have no budget. Only a listing is large, at up to about 300 KB. The pool's usage includes them.
- 48 stalled reads of 4 MiB can make a node refuse other range reads for 10 s.
- A cancelled range read keeps its permit until its store request ends.
- `ReadSource` has one implementation. It lets tests and `ReadAheadBenchmark` drive the read-ahead without a container.
- `RangeRead.getSegmentInfo`, `MetadataView.scanAllExtents` and `RegionAllocator.getUsedRegionBytes` serve only tests, which check invariants with them.
