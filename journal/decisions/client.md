# The protocol and the client

Figures are from a shared 32-core virtual machine with other work running. Differences under 25% are noise.

## Ordering routes

A client hears of owners from several nodes, some paused or isolated, and must not go back to an old one.

- A ZooKeeper version restarts at zero when ZooKeeper loses its data, and running clients would ignore all later maps.
- A random map id with a counter detects that loss, but cannot say which of two maps is newer.
- **Chosen: the container's epoch.** The bucket keeps it, and watches and redirects merge by the same rule.

The first protocol text let a pending route (epoch e+1, not yet serving) replace a serving one. Writing the client showed
the flaw: after an abandoned handoff, nothing newer is ever published. A pending route now lasts only until its node fails.

With one watch, the failure of its node adds the heartbeat timeout to the stall. The client keeps two.

## Retransmission

The unit of retransmission is the container, not the writer: 256 queues and timers instead of 180,000. The backoff is a
twentieth of the outage so far, because doubling can sleep for as long again as the takeover took.

A refused append fails its writer permanently. Renumbering the later appends was rejected: a delayed copy of the old
sequence n+1 could be applied after the new sequence n, and the new n+1 would then be dropped as its duplicate.

A node checks the generation before it deduplicates. `WRITER_FENCED` on a retry therefore says nothing about the first
attempt, and the client reports an unknown outcome.

## Linger

One client sent 8 KiB appends at 47 MB/s from 180,000 writers to a gRPC server in another process that only parses and
acknowledges. Three alternating runs of 4 s:

| Linger | Server cores | Client cores, generator included |
|---|---|---|
| 0 | 0.26, 0.37, 0.29 | 0.93, 1.00, 1.03 |
| 1 ms | 0.14, 0.17, 0.12 | 0.55, 0.56, 0.56 |
| **5 ms** | 0.090, 0.077, 0.077 | 0.37, 0.37, 0.37 |
| 20 ms | 0.085, 0.045, 0.052 | 0.30, 0.29, 0.30 |

5 ms gets most of the gain for little latency. 20 ms has not been tried against a real node.

## Append rate of one client

Against the same server, one event loop reached 1.1 GB/s with 8 KiB appends, and opened 180,000 writers in 0.4 to 0.9 s.
With 256-byte appends, the profile's samples fell on the first access to each append and writer, which suggested cache
misses. An intrusive list per writer, flattened fields and shorter loop tasks gained nothing, and were not committed.
Huge pages helped a little. For a higher rate, use several clients.

| Thousand appends per second | Default JVM | `-XX:+UseTransparentHugePages` |
|---|---|---|
| **Two `ArrayDeque`s per writer** | 478, 418, 541 | 679, 609, 534 |
| Intrusive list | 506, 422, 388 | 654, 458, 517 |

## Subscription catch-up

`segment tail --offset 0` took 35 s for 2.5 GB that `segment read` delivered in 9 s. A node detaches a subscription that
reaches its limit, which discards its read-ahead. On `s3-standard`, in one run each, the default 8 MiB window gave 85 MB/s
and 128 MiB gave 391 MB/s. The command now uses 128 MiB. The default stays, because it applies to each of thousands of
subscriptions; the remaining fix is for the node to suspend a subscription and keep its read-ahead.
