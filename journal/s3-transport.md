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

Netty stays, and the SDK's client is removed. The cost is that pooling, timeouts, DNS rotation, TLS set-up and XML
decoding are ours. `HttpTransportTest` and the store contract cover them, except for DNS rotation. Nothing has run
against Amazon S3 itself. The SDK's signer was replaced later, which gains 7% ([event-loops.md](event-loops.md)).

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
