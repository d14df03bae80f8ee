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
