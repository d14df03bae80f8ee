# Credits and fair queues

## Problem

Admission followed arrival. A node limited the memory of a tenant's calls but not their processor time, and several holders kept a resource while
they only waited for their peer. Six open bugs had that cause.

## Changes

| Resource | Before | Now | Closes |
|---|---|---|---|
| Event loops and containers | One queue in arrival order | A queue for each tenant, and 128 actions between two reads of the sockets | [principal](../bugs/bug-principal-delays-others.md), [saturated node](../bugs/bug-saturated-node-is-failed-over.md) |
| Catch-up permits | Held while waiting for the subscriber | Held until the bytes are loaded | [slow catch-ups](../bugs/bug-slow-catch-ups-keep-permits.md) |
| A client's uploads | Two windows of appends, with rules for growth, lateness and idleness | Each acknowledgement is a credit of appends and bytes that decays | [concurrent uploads](../bugs/bug-concurrent-uploads-time-out.md) |
| A client's buffer | One oversized append | One for each container, on its caller's memory | [oversized append](../bugs/bug-oversized-append-blocks-others.md) |

Appends pass no new queue, and a queued call starts in a task of the loop that read it, so neither costs a wake-up.

## Options that were not built

- **A limit on running queries.** Those of one slow container would hold all of it. Slices bound the rate of starts instead, and the loop clocks them.
- **Continuing a slice as a task.** Netty runs new tasks for up to 1 s before it reads its sockets again, but takes timers only once in each pass.
- **Explicit credit messages for appends.** Released and plain gRPC clients send without them, so the node needs its budget and the paused socket in any case.

## The last two windows

| Class | Lines | Replacement | Lines |
|---|---|---|---|
| `AppendWindow`, with a decrease, a validation and a cubic growth | 166 | `AppendCredits`: once in a round trip, the credit becomes what the heaviest tenant holds, times 380 ms over a light tenant's latency. It also took over the attribution from both transports, and the wait for [compaction](compaction-pacing.md) | 156 |
| `SendWindow`, and the balance of `UploadCredits` | 54 and 78 | One `Credit`, which both use | 43 and 60, and about 20 in the queue |

The client's policy after `OVERLOADED` is unchanged. A credit that only acknowledgements earn would restart from a probe after each wait for memory, which had [already failed](congestion.md#the-send-window).
A credit that decays in a fixed time was rejected for the node too: it throttles a heavy tenant whenever the store is slower than that time. [Large gRPC appends](../bugs/bug-slow-transfers-evict-each-other.md) now have credits.

## Overload on a real node

One run on a shared, busy machine. The node had one core together with three busy loops, and was offered 140 MB/s of compressible appends for 120 s.

| Seconds | 15 | 30 | 45 | 60 | 75 | 90 | 105 | 120 |
|---|---|---|---|---|---|---|---|---|
| Acknowledged MB/s | 73 | 88 | 109 | 129 | 98 | 78 | 96 | 107 |
| GB in packs | 0.7 | 1.7 | 3.2 | 4.8 | 6.0 | 6.9 | 8.2 | 9.6 |

Throughput does not decay, but its noise is far above the 10% that was the target. Compaction does not keep pace. On one whole core, ingest alone reaches over 250 MB/s,
and 132 MB/s with its compaction. A node that is bound by its CPU can therefore keep either its peak or its pace. It then kept its peak; now it [keeps its pace](compaction-pacing.md).

An earlier run with appends of 1 KiB measured only its generator, whose heap reached 35 GB.

## Lines

Main sources, added and removed: [eviction](evictable-log.md) 644 and 323, credits and fair queues 375 and 117, [deadlines](deadlines.md) 345 and 87,
and the [recovery from an outage](outage-recovery.md) 151 and 19. `TakeoverBudget` lost 101 lines, but the whole grew.
