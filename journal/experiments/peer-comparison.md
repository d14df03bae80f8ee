# The comparison with AutoMQ's s3stream

The target of 500 MB per CPU-second was set at twice s3stream's 238. That figure came from MinIO without latency, uniform 8 KiB appends
and a saturated process, while `fleet-slice` offers a node 47 MB/s. So the peer was measured again under our store and load.
[measurements.md](measurements.md#against-the-peer) has the results for our commit `764ecec`, and [performance.md](../../docs/performance.md#against-the-peer) those for [0.3.0](#version-030).

The 238 reproduces near saturation (236 at 700 MB/s). At 47 MB/s the same build gives 61 to 62, or 125 to 131 with its default batches.
Setting our light-load figure beside its saturated one was a mistake.

## Method

- **Build.** s3stream at `1d16e88a`, with AWS SDK 2.59.7 and CRT 0.50.0 in place of its 2.61.3 and 0.50.1. A driver wires up the stream client,
  `S3Storage`, the object WAL with its fencing GET, and `MemoryMetadataManager`, at feature version V1. It has no bandwidth limiter or range
  index. Neither the library nor the driver is in this repository.
- **Settings.** The broker's defaults for a 12 GiB heap: 2 GiB WAL cache, 1 GiB block cache, uploads at 500 MiB, batches of up to 8 MiB,
  pooled heap buffers and the CRT HTTP client. Both batch intervals had JDK 25, G1, CRC32C instead of MD5, and a pre-touched heap in huge
  pages. Epochstore had its defaults, which include an AOT cache and inlining limits; the peer had neither.
- **Load.** The harness's `AppendSchedule` wrote each append's time, segment and size to a file. One driver thread submits what is due every
  5 ms, and fetches newly acknowledged records of the followed streams. Latency counts from the scheduled time. Payloads are
  slices of a 4 MiB random pool, so that the generator takes almost nothing from the peer's cores. That thread's CPU time outside `append` and
  `fetch` is subtracted.
- **Window.** The WAL cache is uploaded and the WAL trimmed after the warmup, and again after the load. CPU time and requests count between those two points.
- **Check.** A new, empty cache reads every record from the store. With one bit of the expected pool inverted, it reported 45 violations.
- **Our side.** `bench` with `--set nodes=1 --set nodeCores=4`. For the two paced workloads, containers, segments, writers and rate
  were divided by four, and `fleet-slice` had no moves. Only our side has its preloaded history. A record of s3stream has no writer.
- **Machine.** The two paced workloads ran at the same time on 8 cores each, and saturation alone on 16. The other 16 cores ran tests, and in the first
  minutes a test run also overlapped five of ours.

A Kafka producer would batch several small appends into one record, so `small-appends` is not how AutoMQ is normally used.

## Saturation runs outside the table

The rate moved in steps of 200 MB/s for Epochstore and 100 for s3stream. The peer logged a backoff in every 10 ms run. Its limit here is
the 500 ms, not its CPU: at 700 MB/s it used under 3 cores.

| | MB per CPU-second | p50, ms | p99, ms | PUTs per GB | Request dollars per TB | Peak RSS, MB | Generator CPU-seconds |
|---|---|---|---|---|---|---|---|
| Epochstore, 1,000 MB/s (invalid) | 236 | 230 | 1,265 | 1,432 | 7.7 | 1,971 | 69 |
| s3stream, 10 ms, 700 MB/s | 236 | 323 | 614 | 180 | 0.9 | 13,354 | 0.6 |
| s3stream, 10 ms, 600 MB/s | 230 | 294 | 542 | 197 | 1.0 | 13,352 | 0.5 |
| s3stream, 250 ms, 500 MB/s (beside another run) | 216 | 309 | 482 | 163 | 0.8 | 13,350 | 0.5 |

## Attempts to improve the peer

Single runs of the quarter of `fleet-slice`, with a 5 GiB heap on contended cores. None was adopted.

| Variant | MB per CPU-second | p99, ms |
|---|---|---|
| 10 ms | 68 | 240 |
| With our inlining limits and compact object headers | 75 | 245 |
| With its Netty client and direct buffers | 48 | 241 |
| 250 ms | 137 | 495 |
| With a 1.5 GiB heap | 129 | 488 |

One pass of its stream-set compaction after the load lowered 68 to 54 and 137 to 92, and raised the bytes written from 2.0 to 3.1. The main
table leaves compaction out, which favours the peer. On `small-appends`, the parallel collector gave 47,000 appends per CPU-second, as G1 does.
A 4 GiB WAL cache was tried only on overloaded cores, where neither size sustained 600 MB/s, so it might still raise the peer's highest rate.

## What went wrong

- The emulator had no multipart upload. Completion now copies the parts, which takes 50 to 70 ms for 416 MB where the profile gives about 28. That delays only
  background uploads. Late responses stayed under 1% in the reported runs.
- s3stream hedges its WAL PUTs without a condition, and the emulator would have answered the slower one with 405. It now accepts equal content.
- The first run of 10,000 streams timed out. In a repetition, the read-back was waiting for `MemoryMetadataManager`, which scans every range for each lookup.
  The read-back now has its own index, outside the window.
- Our second `fleet-slice` run lost its report after the read-back: `taskset -a`, which the harness calls for `nodeCores`, fails if a thread exits
  meanwhile. A fourth run, made after all the others, replaces it.

## Roofline

- The expectation was that copies matter. A copy and a checksum of every byte cost 0.18 s/GB, about as much as 100 wake-ups a second (0.15 in C, 0.25 with Netty).
- Pacing makes small operations about two to four times as expensive as in a hot loop, so estimates from hot loops were too optimistic.
- `sendfile` from a memory file cost 0.55 to 0.57 s/GB, against 0.37 to 0.44 for `send`. It was not pursued.
- The first touch of 4 KiB pages cost 0.7 to 0.9 s/GB. For huge pages it ranged from 0.05 to 4.5, presumably with whether the host had backed them.
- The samples vary. On contended cores two hours earlier, the `fleet-slice` ceilings came to 505 and 379, and a paced Netty request to 96 µs instead of 148.

## Version 0.3.0

The comparison was repeated for d2f7c6d8 with a new driver. The method is the one above, with these differences:

- **The peer had our inlining limits and compact object headers**, which had been its best variant, and a heap of 6 GiB. Its RSS is therefore not compared. Its 10 ms batches scored 104 instead of 62, and its
  250 ms batches 166 instead of 127. The options explained only 10% earlier; the shares of the machine and of the new driver in the rest are unknown.
- The driver draws its own schedule, with the same sizes, skew, shifts and followed ranks, instead of reading the harness's from a file.
- Neither system had cores of its own. It shared six with its emulator and generator, and other jobs could use them too. The second runs of `small-appends` have a p99 of 589 for us and 626 for 10 ms batches, presumably for that reason.
- In a trial with one bit of the expected pool inverted, the driver reported 21 violations. The peer's runs had under 0.8% late emulator responses, and ours were all valid.
- Saturation was not repeated, because it needs 16 idle cores on a machine that has the peer's source.

The expectation was that the lead over the peer had grown with our score, from 188 to 217. It shrank: the peer's score rose by more.
