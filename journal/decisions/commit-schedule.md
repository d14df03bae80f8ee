# The commit tick

## The problem

Each container paced itself, and each client message woke a loop. With 32 clients a node woke for 1,500 messages a second, although
it wrote 90 log chunks. Four classes shared the batching policy. [cpu-account.md](../experiments/cpu-account.md) has the profiles.

## The design

`CommitSchedule` rounds each container's due time to a tick of the node. A tick reads the frame connections, and then notifies the due
containers. Between ticks, `SO_RCVLOWAT` keeps those sockets from waking the loop. The schedule belongs to the node and not to a loop,
because a serial executor has no fixed loop, and every client talks to every container.

## Each variant by itself

The commit "Add switches that compare the tick, polling and carrier variants" has the script. Ten quarters of fleet-slice ran at the same
time on an otherwise idle 32-core machine, three times, with AOT caches. All were valid, with 0 violations. The base interval was 140 ms,
and clients sent every 22 ms. Cells are MB per CPU-second, and the range of `ackP99Ms`.

| Variant | 1 client | 32 clients | PUTs per GB, 1 client |
|---|---|---|---|
| Ticks of 44 ms | 188, 214, 202 (251–256) | 153, 155, 153 (257–262) | 2,400 |
| The same, reading on arrival | 194, 196, 190 (248–253) | 120, 123, 122 (255–258) | 2,440 |
| Ticks of 22 ms | 200, 209, 207 (253–254) | 142, 153, 153 (254–260) | 2,300 |
| Ticks of 44 ms, and at least 15 ms between other wake-ups | 204, 217, 213 (264–268) | 161, 165, 165 (270–273) | 2,365 |

- **Reading on the tick** gains 26% with 32 clients, and perhaps 4% with one.
- **A finer tick** costs no measurable CPU time, and needs 4% fewer PUTs for the same p99. So a period has at least three ticks, of 20 ms
  or a power of two times that. The saved PUTs went into a base interval of 130 ms, for the p99 target of 250 ms.
- **Polling** gains 5 to 7%, for 12 ms of p99. That exceeds the target, and delays every store response and query, so it was rejected.
- **io_uring** ("Try io_uring for the event loops") has no figure. In all three runs on separate machines, most appends stopped within
  seconds, without an error. We suspect that Netty's io_uring channels cannot change loops, but did not confirm it.

## Separate machines

One node (8 containers, 25 MB/s), an emulator and four machines with 8 clients each. Four variants shared the node's machine, and their
traffic passed through tunnels, so only ratios are meaningful. The figures are for 45 steady seconds, without settling or read-back; the
second run was profiled. The median of the per-second p99 was 244 to 326 ms in all variants, and up to 37 ms higher on the tick in the first run.

| Variant | MB per CPU-second |
|---|---|
| e1a485d | 52, 46, 61 |
| Frames, columns, array rows, one loop, one carrier and direct writes, reading on arrival | 72, 66, 82 |
| The same, reading on the tick | 83, 76, 98 |

## The period

- A model of the emulator's latency compared policies at equal PUT counts. One period of 100 ms, halved for hot containers, had a p99
  about 7 ms above that of the rule "one chunk for each interval and one for each 2 MB". So that rule stays, on a smoothed rate.
- An interval of three times the log's latency gives S3 Express 30 to 50 ms. The square of the latency gave 22 ms, but 44 ms with one
  bucket down (a per-second p99 of 75 ms on `zonal-log`, shared machine). The interval is now 20 ms up to a latency of 20 ms.
- There is no price parameter. Three S3 Express PUTs cost about as much as one to S3 Standard, so the policy bounds commits.
- 64 light containers commit every 320 ms instead of 250, which saves a fifth of their log PUTs and adds about 90 ms to the p99. Half of
  the PUTs of `small-appends` are the segment chunks of settling, one for each segment, which no period changes.

## Wrong guesses

- **A loop that is half busy for 250 ms needs a second one.** A checkpoint's uploads do that every few seconds, so connections never
  returned to one loop, and every reply crossed threads. The load is now smoothed over a second.
- **Array rows avoid the cache misses.** Pinning and applying still take about 450 ns an append on a shared machine, against 800 before. Even a table of 156
  segments is cold at each tick.
- **Eviction may follow the order of the hash table.** `HeapBoundsTest` showed that this evicts new rows before old ones, so a queue of keys remains.
