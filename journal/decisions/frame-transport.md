# Plain frames for appends and tails

## The problem

In a profile of a quarter of fleet-slice, the listener, decoding and replies took 1.6 of 8.6 CPU-seconds a GB. gRPC copied each byte
three times, and each message woke a loop. With 32 clients a message holds four appends, so the wake-ups dominate. A gRPC
connection cannot be read only on the commit tick, because it also carries calls that must not wait.

## Options

| Option | Result |
|---|---|
| Columns inside gRPC messages | Not built: it keeps the cost of each message and the copies |
| A multiplexed frame protocol | Not built. Acknowledgements and tails would share a write, an estimated sixth of the writes with 32 clients. It needs windows, fragments and a way to wake a socket that waits for the tick, and catch-up data would delay acknowledgements |
| One call on each connection | Chosen. TCP is the flow control. A client has three connections to a node instead of one |
| A second port | Rejected: deployments would change |
| Frames for forwarded calls, proxies and custom credentials | Not built. The client's frame call is a gRPC `ClientCall` with the same messages, so gRPC serves these with no second append path |

A body that lies within one socket read is used in place. Any other is assembled in a buffer of at most eight times the bytes received,
so that a declared length reserves nothing. Tail data is copied once: a slice would keep a whole log chunk allocated for a slow client.

## Node CPU

Shared machine, one node with a quarter of the workload for 30 s, AOT caches. The three runs of a row ran at the same time, once, with
the same node. All were valid, with no violations.

| Workload | gRPC | Frames | Frames, messages 10 ms apart instead of 20 |
|---|---|---|---|
| fleet-slice, MB per CPU-second (p50, p99) | 122 (148, 273) | 143 (147, 264) | 144 (142, 255) |
| The same with 32 clients | 62 (145, 264) | 112 (149, 269) | 112 (145, 269) |
| small-appends, appends per CPU-second | 122,600 (303, 605) | 143,500 (300, 538) | 141,800 (294, 638) |

The frame columns include reading on the tick and moving connections between loops, which gRPC connections cannot do. The shorter
spacing is now the default.

With 32 clients, the largest remaining cost is one `send` for each commit and client: 0.9 s a GB. Only holding replies would reduce it.
With TLS and one client, encryption took 1.4 s a GB, mostly for the store, and decryption 0.7.

The gRPC listener still copies each DATA frame, so that a small frame cannot retain a large socket buffer. The Java client no longer pays for that.

## Client CPU with TLS

A process appended to 4,000 writers with the JDK's TLS engine. Its CPU-seconds a GB include the load generator and 0.3 to 0.9 of
compilation. Shared machine, consecutive runs.

| Variant | The fleet's sizes, 100 MB/s, 1 MiB messages | 64 KiB appends, 250 MB/s, 384 KiB messages |
|---|---|---|
| gRPC | 3.56, 3.64 | 3.15, 2.70, 2.62, 3.06 |
| Frames | 3.14, 3.41 | 2.27 |
| Frames, and Netty wraps 128 KiB and writes 512 KiB at a time | 3.04, 3.22 | 1.83 |
| Frames, encrypted outside `SslHandler` into one buffer (`8271886a`) | 3.74, 3.30 | 1.90 |
| The larger wraps, and encoding on the socket's thread (chosen) | | 1.75, 1.89, 1.76; 1.78 with BoringSSL |

**The wrong guess** was that Netty's work for each TLS record dominated. The cost is spread: 0.35 in the kernel, 0.45 in three copies,
0.17 in CRC32C, 0.15 in AES, and the rest in wake-ups and work for each append.

## Faults found while building it

- The protocol selector swallowed the event that starts gRPC's negotiation, so no gRPC connection worked. The simulation, which has no Netty pipeline, passed.
- An application's gRPC name resolver would have been ignored. Such a client now stays on gRPC.
- A ping counted as answered when its connection was cancelled, which could hide a silent owner from a client with short timeouts.

A fallback hides a broken transport from end-to-end tests, so `FrameTransportTest` uses a listener that serves appends only on frames.
