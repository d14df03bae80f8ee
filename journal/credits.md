# Credits and fair queues

## Problem

Admission followed arrival. A node limited the memory of a tenant's calls but not their processor time, and several holders kept a resource while
they only waited for their peer. Six open bugs had that cause.

## Changes

| Resource | Before | Now | Closes |
|---|---|---|---|
| Event loops and containers | One queue in arrival order | A queue for each tenant, and 128 actions between two reads of the sockets | [principal](bug-principal-delays-others.md), [saturated node](bug-saturated-node-is-failed-over.md) |
| Catch-up permits | Held while waiting for the subscriber | Held until the bytes are loaded | [slow catch-ups](bug-slow-catch-ups-keep-permits.md) |
| A client's uploads | Two windows of appends, with rules for growth, lateness and idleness | Each acknowledgement is a credit of appends and bytes that decays | [concurrent uploads](bug-concurrent-uploads-time-out.md) |
| A client's buffer | One oversized append | One for each container, on its caller's memory | [oversized append](bug-oversized-append-blocks-others.md) |

Appends pass no new queue, and a queued call starts in a task of the loop that read it, so neither costs a wake-up.

## Options that were not built

- **A limit on running queries.** Those of one slow container would hold all of it. Slices bound the rate of starts instead, and the loop clocks them.
- **Continuing a slice as a task.** Netty runs new tasks for up to 1 s before it reads its sockets again, but takes timers only once in each pass.
- **Explicit credit messages for appends.** Released and plain gRPC clients send without them, so the node needs its budget and the paused socket in any case.
  `AppendWindow`, which adapts a tenant's credit to the latency of others, and `SendWindow`, which limits resends to one refusing container, therefore stay.
- **Credits for large gRPC appends**, so [that bug](bug-slow-transfers-evict-each-other.md) stays open. An HTTP/2 window cannot be revoked, so the node would have to advertise
  about 256 KiB instead of 8 MiB, and extend it after a reservation. That limits a stream of small messages to 5 MB/s at a round trip of 50 ms, unless a second pool of credits is added.

## Overload on a real node

One run on a shared, busy machine. The node had one core together with three busy loops, and was offered 140 MB/s of compressible appends for 120 s.

| Seconds | 15 | 30 | 45 | 60 | 75 | 90 | 105 | 120 |
|---|---|---|---|---|---|---|---|---|
| Acknowledged MB/s | 73 | 88 | 109 | 129 | 98 | 78 | 96 | 107 |
| GB in packs | 0.7 | 1.7 | 3.2 | 4.8 | 6.0 | 6.9 | 8.2 | 9.6 |

Throughput does not decay, but its noise is far above the 10% that was the target. Compaction does not keep pace. On one whole core, ingest alone reaches over 250 MB/s,
and 132 MB/s with its compaction. A node that is bound by its CPU can therefore keep either its peak or its pace. It keeps its peak until the [backlog](compaction-backlog.md) slows the writers.

An earlier run with appends of 1 KiB measured only its generator, whose heap reached 35 GB.

## Lines

Main sources, added and removed: [eviction](evictable-log.md) 644 and 323, credits and fair queues 375 and 117, [deadlines](deadlines.md) 345 and 87,
and the [recovery from an outage](outage-recovery.md) 151 and 19. `TakeoverBudget` lost 101 lines, but the whole grew.
