# Takeover time and client stalls

## Problem

Planned takeovers took 900 ms or more, and stalls exceeded 500 ms. The runs below are `takeover-storm.json` cut to 33
moves and one kill, on 16 cores of a shared machine, once each. The emulator lagged in all of them, so they are
indications. The S3 transport was replaced in the same period, so the first gain is not isolated.

| Step | Handoff, warm nodes | Planned stall, warm nodes | Worst planned stall | Crash stall |
|---|---|---|---|---|
| Start, at a load average near 100 | 666 to 2,916 ms | not recorded | 6,238 ms | 6,865 ms |
| Prefetch without probes | 329 to 605 ms | 287 to 603 ms (next run) | 854 ms | 1,590 ms |
| Client keeps late replies; node warm-up | similar | 204 to 391 ms | 694 ms | 936 ms |

## Findings

- **The prefetch was a full read-only recovery**: five or more rounds, then the tables. It needs no consistency, because
  the claim verifies the end. It now reads exactly what the owner has committed, and loads tables beside the log. If a slot
  is missing it still recovers in full, since a handoff would turn a loss that the next checkpoint heals into an outage.
- **The hint of an operator's move was arbitrarily old**, which cost search rounds. The target now asks the owner.
- **Wrong guess: the stall was made of store round trips.** Printing the send time of each takeover's slowest append
  showed that it was sent before the handoff began. The first redirect made the client drop its outstanding replies, so
  appends that the old owner committed waited for the new one. The client now waits for those replies.
- **A new JVM is the remaining worst case.** A node now runs a failover and a handoff on an in-memory store before it
  joins. Prefetches on a restarted node took 326 to 437 ms before and 281 to 311 ms after; warm nodes need about 150 ms.
  The warm-up loads classes but compiles little, and does not cover gRPC.
- In `zombie.json`, handoffs to a new node still took up to 1,567 ms, five at once. With a slow start (1, 2, 4 handoffs)
  and 384 startup GETs, measured together, the worst took 1,002 ms and stalled for 715 ms. Not tried: an ahead-of-time
  cache, and delaying the inherited log's checkpoint until the clients' backlog is acknowledged.
- **Without a hint**, the first journal round now probes every 32nd slot instead of exponential offsets: 10 round trips
  and 951 requests in the worst stopped-owner case, against 11 and 896.
- Not built: sealing while the log drains. An owner's seal states that all earlier slots are committed.

## A change of measure

`crashStallMaxMs` was the whole latency of an append in progress. `kill-with-delayed-writes` holds PUTs for a second before
the signal, so `zombie.json` reported 2,468 ms, although the figure is defined from SIGKILL. It now counts from the signal,
which gives about 1,428 ms for that run (computed from its slowest appends, not rerun) and about 140 ms less for a plain
kill. The system did not become faster, and `ackMaxMs` keeps the whole latency.
