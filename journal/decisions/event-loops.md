# Threads, wake-ups and sockets

## The problem

RPC and containers had four event loops, and the store four more. A commit crossed threads four times: to its container, to the
store, back, and to the client's connection. In a quarter of fleet-slice ([node-cpu.md](../experiments/node-cpu.md)), these threads
made about 630 context switches a second for about 90 commits.

Outside events need about 220 a second: 50 append messages, 90 log PUT responses, 10 commit timers, and two for each of about 35
other store requests. With `EventLoopPool` the loops make about 270. In a system call trace, a commit is one `writev` of the PUT, one
`epoll_pwait2`, one `recvfrom`, and one `writev` that carries both the acknowledgements and the tails.

## The design

One pool runs everything, and its `next()` returns the caller's loop unless that is 60% utilized. A serial executor has its
own queue and borrows a loop for each batch, and the store has connections on every loop. So nothing has to be migrated.

Against the separate pools (`9e07973`), one local pair of runs gave 131 MB per CPU-second instead of 119. Takeovers are not slower:
in three local pairs with two nodes and 14 moves, the takeover p99 was 549, 464 and 555 ms against 506, 553 and 675, and the planned stall
385, 356 and 350 ms against 404, 368 and 426.

- **Concentrating connections was wrong.** The first version (`1ae8d83`) put 16 RPC connections on one idle loop. We had assumed that
  receiving is a fifth of the work. A saturated node then stopped at 850 to 950 MB/s with 320% of four cores. Connections
  now go to the loop with the fewest. With one client that costs nothing (7.03 s on the loops in both versions, one local pair).
  With many, a commit wakes up to three other loops; that cost was not measured.
- **Moving a connection** was not built. gRPC keeps a reference to a connection's loop, so it would need our own `EventLoop`
  implementation with timers and re-registration.
- A loop that started under load and never slept counted as idle. A unit test found that.

## Each variant by itself

Commit `b823ed3` has the switches. Ten variants of the quarter slice (40 s, AOT caches) ran at the same time on an otherwise idle
32-core AMD EPYC virtual machine. The first of six rounds exceeded its timeout, and the host delayed the fourth (the third figure). All runs
below were valid and had no violations.

| Variant | MB per CPU-second | Mean change |
|---|---|---|
| That commit's defaults | 196, 197, 178, 189, 195 | |
| Tasks, timers and requests in rotation over the loops | 167, 168, 155, 160, 165 | -15% |
| The SDK's signer | 183, 183, 170, 178, 178 | -7% |
| RPC receive buffers from Netty's pool, not from the region | 185, 189, 170, 179, 184 | -5% |
| Without Netty's object recycler | 190, 190, 178, 183, 185 | -3% |
| An incomplete HTTP/2 frame is copied in front of the next read, not that read behind it | 194, 197, 179, 190, 192 | 0% |
| The same, with inbound frames of 256 KiB | 194, 194, 178, 185, 191 | -2% |
| Two virtual thread carriers instead of 32 | 198, 200, 186, 194, 197 | +2% |
| One carrier | 204, 206, 193, 197, 201 | +5% |
| TLS on all connections | 135, 132, 120, 125, 127 | -33% |

- **The signer stays ours.** The SDK's variant also cached the credentials, so the difference is that of signing.
- **Carriers stay at the JDK's default.** One carrier would limit a busy node, and a table merge would delay a takeover. A governor
  (`d38ee26`) used one until a sample found a queued thread. In one local pair it cut the carriers' time from 2.83 to 2.62 s of
  about 14, while the loops' time under load rose by 0.07 s. That does not justify up to 50 ms in each step of a takeover.
- Large outbound frames, and writing a PUT without returning to the loop first, showed no gain in single local runs, whose noise is 5%.
  A first local run had credited the frame copy with 6%.

## Sending without a copy

Sender's CPU-seconds per GB in a C program, from huge pages over eight loopback connections; three runs on a busy machine.

| Method | 586 KB requests | 8 MB requests |
|---|---|---|
| `send`, with the machine's congestion control (BBR) | 0.33 to 0.35 | 0.31 to 0.34 |
| `send`, CUBIC | 0.34 to 0.38 | 0.27 to 0.30 |
| `MSG_ZEROCOPY` | 0.49 to 0.55 | 0.45 to 0.48 |
| `vmsplice` and `splice` | 0.36 to 0.47 | 0.59 to 0.83 |
| `vmsplice` and `splice`, CUBIC | 0.17 to 0.19 | 0.08 to 0.14 |

A node's uploads take 0.36, so they are at the cost of a plain `send`. The last row would save about a tenth of a node's time. It was
rejected: it overrides the operator's congestion control, lets the kernel read a buffer after a failed request has released it, and does not apply to TLS,
which writes from its own buffers. io_uring was not tried: it saves system calls, and a commit has four. None of this was measured on a real network card.

## TLS

BoringSSL was already in use. Netty copied each body into buffers of 16 KiB and wrote 64 KiB at a time. Encrypting slices of 128 KiB
where they are, with larger reads and writes, gave 89 instead of 86 MB per CPU-second in one local pair. BoringSSL and its own copies
take 0.29 s for each GB on the wire.

The slices also fixed a fault. Progress was counted every 2 MiB, so an upload slower than 210 KB/s timed out on every attempt. The limit is now 13 KB/s.

## What remains

One local profile of the quarter slice (30 s and its settling, without AOT caches, 10,907 samples):

| Part | Share |
|---|---|
| Kernel: socket writes, reads and `epoll` | 20% |
| Virtual threads: checkpoints, tables, compaction | 20% |
| Compilers | 19% |
| Netty, gRPC and protobuf | 15% |
| Our own code on the event loops | 12% |
| Copies and checksums on the event loops | 6% |
| Garbage collection, cluster threads and the rest | 8% |

gRPC and the Netty code below it are about a tenth of the total, and a transport of our own would keep part of that. It was not built.

A random read uses several virtual threads, and adds about 21 context switches. That path was profiled and not changed.
