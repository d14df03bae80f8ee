# Pacing background uploads

## Problem

On 60 uneven machines, a few slow ones had most of the slow commits, and most of their traffic was not the log. `TransferLimit` admits whole requests, and each class may
always have one in flight. So a pack of 64 MB left at the speed of the link, and log PUTs waited behind it. In traces of 15 machines at twice their usual load, the log PUTs of a
slow node took 600 to 900 ms for about a second in every three to four, which is the spacing of its checkpoints, and 200 to 400 ms otherwise. The packs themselves were not traced.

## Options

The real runs have one node with four containers and 20 MB/s, behind a router with 64 MB/s and one FIFO queue, and use CUBIC. Each measures 70 s, on a machine that other work
overloaded. The simulation is `LimitedLinkTest`, with two seeds.

| Option | Real: seconds whose p99 exceeds 460 ms; highest p99, ms | Simulated p99, ms |
|---|---|---|
| No pacing (fd33aaf6) | 9, 19, 16; 590, 1,147, 836 | 1,236 (one seed) |
| After a queue, each upload gets a duration from a reservation at 1.5 times the log's rate | 16; 836 | 473 (one seed) |
| After a queue, all share 1.25 times the log's rate, which doubles each minute (69c4c367) | 1; 573 | 332, 363 |
| **Always, all share 1.25 times the mean of the log or of themselves** | 0, 2, 0; 387, 504, 395 | 302, 310 |

- **Separate durations** added up: a pack and three smaller chunks overlapped at 48 MB/s, which with the log filled the link. Only one shared rate bounds the peak.
- **Waiting for a queue** passed every local test, and would not have started on real machines. Its signal, three consecutive log PUTs at twice the median, never occurred in 32 s of
  traces of 15 nodes, four of which had 60% of their CPU time taken. And 22 of the 36 slowest appends there were in two slow *buckets*, whose packs come from nodes that notice nothing.
- **A fixed multiple of the log** leaves compaction a quarter of the log's rate. With the uploads' own mean, the rate grows by 2.5% a second while it is exhausted.
- With BBR on this link, the unpaced node had no second above 460 ms. The gain depends on how much the sender's TCP queues.

Not built:

- A smaller `SO_SNDBUF`, or a window from `TCP_INFO`. Neither sees a queue behind a proxy, and the first cannot be undone on a pooled connection.
- A separate event loop for packs. A window of 2 MiB occupies a loop for about a millisecond.
- Choosing a pack's bucket by latency. A node without a log in that bucket has a sample only every few checkpoints, and pacing hides the bucket's rate.

## Cost

A checkpoint holds its memory up to 4 s longer, and a move is likelier to abandon one. A checkpoint for which appends or a handoff wait is not paced.
Without a limited link, the steady p99 did not change, and the CPU time rose by up to 3%, which is within the spread of [three alternating runs](../experiments/degraded-store.md).
The health of a bucket ignores the latency of a paced upload, so a bucket that has only such an upload in flight is found to hang up to 4 s later.
