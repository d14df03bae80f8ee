# Review of the client's public API

The client was largely rewritten after 29861ca. This review compared its code with the promises of docs/java-client.md, docs/api.md and the Javadoc.

## Method

A program with 21 threads used four real nodes for 65 s, during 16 moves, two kills, two pauses and two periods in which one node's client
address was silent. It closed, aborted and replaced its client throughout, with request timeouts of 1.5 s or 20 s and buffers of 60 kB or 64 MiB.

| Promise | Calls that tested it |
|---|---|
| A segment holds a prefix of each writer's appends, once each, at the acknowledged offsets | Two threads on one writer, `tryAppend`, `appendAt`, races with `abort` and `close`, both kinds of writer removal |
| A definite failure has no effect, and a normal `flush` means durable | Cancelled and caller-completed futures, interrupts, throwing and re-entrant callbacks |
| A later opening fences an earlier one | Concurrent `openWriter` calls with one id |
| A resend returns its original offset, and a different payload is refused | `resumeWriter` with both kinds of payload |
| Reads include all earlier appends, and subscriptions skip nothing | Closed and interrupted streams, throwing listeners, rejecting executors, invalid offsets |
| Every call gets a result, and a closed client leaves no thread | All of these, repeated metadata calls, and `close` from two threads or a callback |

No run violated a promise; each stored at least 80,000 appends. With a client that ignored unanswered attempts and returned early from `flush`,
the program reported 771 lost appends and 4,361 untrue refusals. It found none of the faults below, and ran only after the first fixes.

## Findings

| Fault | Found by | Fix |
|---|---|---|
| `flush` deadlocked under a lock that the last append's callback needs. The released client returns | Both clients against a real node | It waits for that append's future, and not for its callbacks |
| `openWriter` could report "no effect" after it had fenced a writer: one item's error stood for the whole batch, and an item's refusal ignored unanswered attempts | Reading | Only refused items are repeated, and each records whether it may have fenced |
| `setProxy` was ignored for a host name with an underscore | `ProxyTest` | The resolver receives the configured proxy |
| Denials by two nodes failed a writer although a third accepted the credentials | Reading | After a denial, all other nodes are asked |
| Appends stalled for 19 s because only the two watched nodes could be relays | Simulation | A second probe rotates over the other nodes |
| An append failed after twice the request timeout | Simulation | The timeout includes the wait for resends or for a bulk connection |

The first fix of `openWriter` moved a refused item to a new batch, and so lost the record of its unanswered attempts. A second reading found that.

## Rejected changes

| Change | Why not |
|---|---|
| `flush` returns as soon as the appends are durable | Programs rely on completed futures afterwards. So a lock that an earlier append's callback needs still deadlocks, as in the released client |
| Start every append's timeout at its submission | A writer with a long backlog would fail while its appends are being acknowledged |
| Rotate the reports over all nodes | Each unreachable node would suspend the reports for 2 s or more |
| Retry `DATA_CORRUPTED` in reads, subscriptions and `openWriter` | The node has already reread the object, the refusal is true, and the caller can repeat the call. Real damage would be reported after two minutes, and to a subscription never |

`client.close()` under a lock that a callback needs waits for the request timeout. That follows from its promise to return after the callbacks.

## Second review

A second reading covered these fixes and then the whole module. A test against scripted nodes confirmed each finding.

| Finding | Resolution |
|---|---|
| Since the `flush` fix, `closeAndRemove` deleted the writer's record before the last callback had recorded its offset. A resend after a crash would not be recognized | The removal starts on the callback thread, after that callback |
| With an unwatched relay, the failed probe of a watched node made every denial retryable. A denied subscription got no result | The unwatched node's probe resolves the denials |
| `resumeWriter` fences the earlier writer, and then reports `SEQUENCE_GAP` as a definite refusal | First only documented. The opening now states the sequence that it needs, and the node checks it before fencing |
| `flush` waits for a callback that another thread adds to the last future meanwhile, because a future runs its newest dependent first | First only documented. The callback thread now signals `flush` just before it completes the future |

## Third review: frames, background tasks and buffer shares

All figures are from single runs on a shared machine.

**Client.** A new program with 20 threads used three real nodes for about a minute, through kills, pauses and moves. It appended, read and subscribed,
with cancellations, interrupts, aborts, shared writer ids and throwing listeners, and opened and closed over 1,000 clients. It compared the stored bytes
with every result, and checked for incomplete futures, remaining threads and sockets, and Netty's leak reports on both sides.
No run lost or misplaced a byte: 495,000 appends before the fixes, 435,000 and 330,000 after them, and 140,000 in a shorter run against nodes of 29861ca, which
forces the gRPC fallback. When the program treated unknown outcomes as refusals, it reported all 1,480.

**Node.** A raw client sent 132 combinations of credentials, segment and method to one TLS node on both transports, and got identical results.
Sixteen malformed or oversized requests got clear errors, and 600 mutated or truncated streams did no harm. 1,500 anonymous connections, 60 stalled
senders and 200 stalled readers stayed within their budgets by evictions. Another client appended throughout, and its bytes were compared.

| Finding | Evidence | Fix |
|---|---|---|
| `subscription.close()` and then `client.close()` failed the subscription, because the second overtook the first's background task | 9,281 cases in one run; `ConcurrentUseTest` | A closed subscription completes normally |
| `client.close()` returned before the results of subscriptions that had not started | 10 of 1,691 clients; `ConcurrentUseTest` | It also waits for the loop's background queue |
| Starts with one subscription id replaced each other, so they were not charged, and queued for the container without a limit. This affected gRPC too | After 12 s of them the node did not answer for over a minute. Now the slowest append takes 0.3 s | A stream waits until its containers have processed its request |
| Responses were neither counted nor charged until a whole socket read was decoded | 40 connections held 700 MB and stopped appends for over 30 s; now 1.1 s. `FrameConnectionTest` | They pause the input at once, and are charged above 16 KiB |
| A tick read a socket until it was empty, so one sender of empty requests occupied its loop | Appends waited for all 10 s of the flood; now 0.07 s. `MovableConnectionTest`, `FrameConnectionTest` | 16 reads a tick, and 1,024 frames in 10 ms. The two were not measured separately |
| A write that spanned a move completed on the old loop, and raced with the new one | `NettyFrameSocketTest`; no effect was seen on a real node | The completion passes through the connection's executor |

The first fix of the third finding also charged replaced subscriptions to their call. The next pass stopped the node again, with 300 connections:
an eviction releases the charge, but not the queued starts. `SubscribeLimiter` now bounds them for the whole node. Its tests cover the limit and the wait;
only the real node showed the original failure. One more pass, of reading and of both programs, found nothing.

### Known weaknesses

- Those 300 authorized connections still delay other appends by up to 2.6 s. Nothing limits a principal's processor time.
- A stream that has fallen back to gRPC stays there, with no log line or metric.
- An append that is too large for its share of the buffer, and whose container is unavailable, blocks other such appends until it times out.

### Not covered

The client's program ran without TLS, proxies, relays, partitions, DNS failures or store outages, and did not call `resumeWriter`, `appendAt`,
`truncateSegment`, `listSegments`, `SegmentOutputStream` or `getAdmin`. `AdminClient` and `RouteWatcher` were not read again. The node's program used tokens and no client certificates.
Moves between loops were read and tested in isolation, but not forced on a real node. Netty reports only leaked buffers that are garbage-collected.
