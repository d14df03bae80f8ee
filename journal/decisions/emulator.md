# The emulator

## Memory

A benchmark stores tens of gigabytes at several GB/s, and the emulator must not be its limit. Objects are lists of
16 KiB blocks from native slabs with huge pages, and freed blocks are reused first. Netty's pooled allocator was rejected
without a measurement: it needs a JVM flag for its size, and it frees empty chunks, whose pages must then be faulted in again.

8 MB PUTs on 32 connections, on a shared 32-core machine:

| Volume | New memory | Reused memory |
|---|---|---|
| 12 GB | 2.36 GB/s | 12.28, 12.06, 10.28 GB/s |
| 60 GB | 2.12 GB/s | 9.07 GB/s |

Wrong guess: huge pages would make the first touch cheap enough. With 98% of the resident set in huge pages, it still
costs a factor of four. `--preallocate-mb` therefore touches the memory before the load starts: the first
12 GB then ran at 6.85 GB/s, at a load average of 65, after a start-up of 3 s.

## Latency

Each request runs on its own virtual thread, which sleeps until the modelled times. With `s3-standard`, 10,000 requests of
512 KiB on 200 connections had p50 / p99 of 71.7 / 163.6 ms for PUT and 33.7 / 93.9 ms for GET. The formula gives
70.8 / 159.5 and 31.8 / 89.0 ms.

## Bug: connections closed after `Expect: 100-continue`

About one small PUT in 300 lost its connection. The request's thread wrote the response and then, separately, Netty's
end-of-response marker. A client could send its next request in between; the encoder, still inside the previous response,
refused the 100 Continue. The message with the last byte now ends the response. A first regression test through the
AWS SDK passed on the defective code, and was replaced by a raw socket loop that fails on it.

## History content

Every ranged read of a chunk also reads its checksum table, which for pseudo-random content would cost a pass over 64 MB.
Each 64 KiB block is instead one of 16,384 windows into a random array, with precomputed checksums. The cost is that a
block from the wrong offset passes the checker with probability 1 in 16,384.

## Late responses on a busy machine

Benchmarks at load averages of 47 to 70 on 32 cores reported over 1% late responses, even at 5 MB/s. One guess was page
faults on the event loops. Background threads that kept 2 GiB resident ahead of demand did not help: in three alternating
6 s runs on new processes, late responses were 32, 38 and 31 of about 1,750 without them, and 38, 36 and 45 with them, for
more system CPU time. The change was discarded. Those counts are near the connection count of 38, which suggests JVM
warm-up, but the cause is not established. Lateness also includes the time that the process waits for a core.

## Capacity

Single runs in memory mode with profile `none`, over loopback on a 32-core virtual machine that was also running builds.
Transfers used 32 connections of a raw socket client and 8 MB objects with CRC32C.

| Measurement | Result |
|---|---|
| 60 GB of PUTs into resident memory | 9.1 GB/s |
| 60 GB of PUTs into new memory | 2.1 GB/s |
| 12 GB of GETs, three runs | 6.4 to 11.3 GB/s |
| 4 KiB PUTs, 64 connections | 31,000 per second |
| Preload of 8 containers with 5.8 million chunks each | 5 s, 1.6 GB of tables |
| Preload of one container with 58 million chunks, on two buckets | 21 s, 2.1 GB of tables |
On an idle machine the cause was [a lock convoy](../experiments/benchmark-validity.md).
