# Memory that clients control

## Problem

Four reproductions failed on real processes, with the default 512 MiB heap:

| Load | Before | After |
|---|---|---|
| One 14 MB health check of unknown fields, without credentials | Out of memory | `INVALID_ARGUMENT` |
| Idle `Append` streams | Out of memory at 208,000 | 400,000 opened; the node kept serving |
| 340 `Subscribe` streams with 7 MiB of unread requests each | A resident set of 2,979 MB | 1,018 MB |
| 200 subscribers that never read | Another client's tail waited up to 26 s | Up to 0.4 s; its median was 0.04 s before, 0.06 s in the first 5 s, and then 0.04 s |

Each figure is from one run on a busy machine. `PartialRequestLimiter`, `PausedStreams` and `SendBudget` each bounded one holder with
its own policy, and everything between them was free. `EvictingBudget` replaces them and `StreamResetter`.

## Decisions

| Question | Choice | Alternative, not built |
|---|---|---|
| Where to count | In the HTTP/2 frame listener | gRPC's tracer sees neither unread frames nor a message's declared size. The price is one class that uses gRPC's internal negotiator API |
| When to charge a request | As its frames arrive | Reserving the declared size lets eight 5-byte prefixes block all large appends |
| Whom to evict if nobody has stalled | Nobody; small accounts use a reserve | Evicting the largest makes each new 16 MiB request end a nearly complete one, so that none finishes |
| Frames as slices of socket buffers | Copied | A 1-byte slice retains up to 1 MiB. Netty's default cumulator already copied each read that followed an incomplete frame, and `ReadBufferCompactor` avoids that copy |
| Idle calls | One account for each connection | All calls have the same size, so the victim would be an arbitrary client's stream |
| Comparing sizes | By power of two, then by age | With exact sizes, the connection that has just started its first call is the largest anonymous one, and is refused |

`QueryLimiter`, the range read permits and the `OpenWriter` reply budget stay. Their holders wait for the store, so an eviction frees nothing.

## Wrong guess

We expected prompt eviction alone to isolate idle subscribers. Instead, each one evicted an earlier one, until all 200 had received their
whole 8 MiB window. Near that point the other client's appends, reads and tails all paused for 3 to 5 s. It shared a process with the
idle subscribers, whose 1.6 GB of buffers are the probable cause; we did not confirm it. A client that has not returned half of its
window now evicts nobody, and uses only the first two thirds of the budget. The pause did not recur.

## Review of what needs no credentials

A TLS node received each load, and then had to accept an authorized append of 20 MB. All six passed, with a resident set under 1,000 MB.

| Load | Live heap, MB |
|---|---|
| 32 health checks that stop after 4 of 5 MiB | 20 |
| 8 connections that each try to open and reset 100,000 streams | 38 |
| 20 connections that each call 100,000 unknown methods, and do not read | 55 |
| 100 connections with 4,000 idle health checks each | 69 |
| 60 connections that each send 600,000 SETTINGS frames | 39 |
| 5,000 idle connections | 47 |

The SETTINGS load took about a second for each connection and logged 3,300 lines, which led to `AnonymousReadThrottle` and a higher log
level for Netty's HTTP/2 classes. The HPACK table, whose size the client proposes, is capped, and request trailers are refused.

## Limits

Fairness is by connection, not by principal. A subscription is charged 640 bytes, and takes about 1,000 while it catches up.
The CPU time of TLS handshakes is not limited. No run filled these budgets and those of the containers at once.
