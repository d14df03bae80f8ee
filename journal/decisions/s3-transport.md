# S3 transport: the AWS SDK's client or Netty

Each acknowledged byte is uploaded three times and downloaded once, so the HTTP client's cost per byte counts four
times.

## Options

1. **The SDK's synchronous client on Apache HttpClient 5**, on virtual threads (commit `b631350`, and the baseline).
   Retries, chunked encoding and `Expect` were off. It copies each body through the heap, and over plain HTTP it also
   computes its SHA-256. The hash can be avoided with a custom authentication scheme, which was not built, so this
   comparison overstates the gain over HTTPS. The SDK's Netty and CRT clients were not built either.
2. **Netty with the SDK's signer, endpoint rules and credential providers** (commit `3acfe4f`). A request body goes
   from pooled buffers to the socket, and a plaintext response body is read into its final buffer.

fleet-slice, three alternating runs each, on an otherwise idle 32-core AMD EPYC virtual machine. Four other commits lie
between the two; none changes the path of an append's bytes.

| | `mbPerCpuSecond` | `ackP99Ms` | `peakNodeRssMB` |
|---|---|---|---|
| SDK | 42.9, 42.0, 40.5 | 262, 263, 269 | 1,897, 2,120, 2,021 |
| Netty | 87.7, 86.6, 92.8 | 259, 260, 255 | 1,516, 1,455, 1,466 |

Netty stays, and the SDK's client is removed. The cost is that pooling, DNS rotation and TLS set-up
are ours. The tests of package `http` and the store contract cover them. Nothing has run
against Amazon S3 itself. The SDK's signer was replaced later, which gains 7% ([event-loops.md](event-loops.md)).

## Which parts a library can replace

A node spends about 5 CPU-seconds and 2,400 PUTs on a GB. A library class replaces ours if it adds under 2% of that:
0.1 s a GB, or about 40 µs a PUT.

A client with a node's JVM options sent paced requests over plain loopback HTTP to a server that discards them: 125 PUTs of
4 KiB, 40 PUTs of 1 MiB, or 40 GETs of 1 MiB a second. The figures are its CPU microseconds a request, without the compilers, over 15 s
after a warm-up. The variants of a column ran at the same time, in three rounds, on 24 cores with a load average of 24 to 40,
so differences under about 50 µs are noise. The three indented variants were uncommitted patches of a few lines on the second row.

| Variant | Small PUT | Large PUT | GET | Mean cost | Decision |
|---|---|---|---|---|---|
| Our own request encoding and timeout scan | 293, 286, 271 | 973, 1,007, 867 | 729, 793, 702 | | Removed in `3e68ae2` |
| `HttpRequestEncoder`, `IdleStateHandler` and `ChannelGroup`, measured only together | 307, 299, 330 | 986, 969, 922 | 701, 816, 733 | 16 µs a request, 0.8% | Kept |
| - with the SDK's signer | 375, 382, 375 | | | 65 µs a request, 3% | Ours stays. A whole node lost 7% |
| - with `HttpObjectAggregator`, and one copy into a contiguous buffer | | | 854, 1,123, 883 | 0.19 s a downloaded GB, 4% | `ResponseAssembler` stays |
| - with `ChunkedWriteHandler` and `ChunkedStream` | | 1,425, 1,359, 1,218 | | 0.36 s an uploaded GB, 7% for each upload of a byte | `RequestWriter` stays |
| The SDK's `S3AsyncClient` on Netty, which hashes a body over plain HTTP | 1,773, 1,632, 1,805 | | 3,284, 3,353, 3,315 | 1,400 µs a small PUT, 68% | Not used |

- **XML: the SDK's `XmlDomParser` replaced our tree builder** (`803c867`). An error document on a new virtual thread took
  117, 118 and 119 µs against 108, 95 and 88. A listing of 1,000 keys took 2.5, 2.7 and 2.1 ms against 1.0, 0.7 and 0.8. Only deletes,
  listings and errors other than `NoSuchKey` are parsed. The JDK's DOM (1.0 ms for the listing) would have needed as much code as ours.
- **`SimpleChannelPool` was not built.** It binds a connection attempt to one channel, so it cannot try a host's next
  address, and it would replace only one deque.

## What the contract test found on MinIO

- MinIO answers a conditional PUT of an existing key before it reads the body, and closes the connection. With a 30 MB
  body the SDK saw only a reset, on all eight attempts. A container retries without limit, so one lost response would
  have stalled a checkpoint for good. From the third attempt on, `RetryingObjectStore` first asks whether the key exists.
- That 412 response does not announce the close, so the next request on the connection failed. The Netty transport
  never reuses a connection after a refused upload.

## The store's clock

The latest `Date` header plus the time since its arrival is wrong after a pause: a response that is read 30 s late
sets the estimate back by 30 s, commits get early times, and retention deletes early. `StoreClock` treats each response
as an interval, and moves back only when a response contradicts the estimate.

## The request head as text

A profile of a quarter slice on a shared machine gave the signer and `HttpRequestEncoder` 1.1% of a node's CPU time each. The signer already formats
every header, so it now builds the head as text, and the encoder is gone. This reverses a decision in the table above. Its gain was not measured alone.
