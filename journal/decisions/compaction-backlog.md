# The rate of compaction, and a bound on its backlog

**Problem.** `saturation` sustained 361 MB/s with settling included, and nothing limited the packs that a faster ingest left behind.

Figures are in simulated time (`-DlongRun=saturation`; the first rows come from a draft of that scenario), which has the store's latency
and no CPU cost. Each is one deterministic run. It gave 387 MB/s for the code that measured 361, so the limit was not the CPU, as we had assumed.

## The roofline is memory times latency

A PUT that can be repeated keeps its whole body, and one connection carries 90 MB/s. A 64 MB chunk thus holds its memory for 0.9 s, and a batch of
small ones for 0.4 s. An append holds its memory for about 0.45 s, until its pack exists. With 905 MB for both, the 24 GB of `saturation`
take at least 25 s, or 960 MB/s. If all chunks are full, as in a steady state, the limit is about 750 MB/s. The budget of 192 MiB allowed
compaction 220 to 500 MB/s.

| Step | Sustained MB/s | p99, ms | Pack GETs per GB |
|---|---|---|---|
| Before: direct chunks from 2 MB | 387 | 255 | 716 |
| [Fewer direct chunks](direct-chunks.md#a-bound-on-the-number-of-objects), chosen for each container | 227 | 267 | 860 |
| A requested compaction uses idle append memory; batches of 32 MB, in which jobs above 4 MB run alone | 761 | 277 | 3,504 |
| Direct chunks chosen for the node; the scheduler gives compaction 149 connections | 622 | 274 | 3,393 |
| Batches of 64 MB, in which jobs above 16 MB run alone | 803 | 274 | 1,234 |
| The same with 299 connections | 839 | 274 | 1,234 |
| 299 connections; jobs above 32 MB run alone | 827 | 286 | 983 |
| 299 connections; compaction ahead of appends, up to 14/16 of the pool | 903 | 798 | 1,289 |
| 149 connections; a pool of 1,728 instead of 1,152 MiB | 957 | 305 | 656 |
| 269 connections, as in all later rows | 833 | 319 | |
| A segment's last chunks are equal in size (not kept) | 841 | 319 | |
| Inputs are released as they are sent (`ConsumableBuffer`) | 1,023 (993) | 282 | 1,196 |
| **The same; jobs above 32 MB run alone** | 1,033 (985) | 280 | 951 |
| The same in batches of 128 MB | 1,024 (942) | 280 | 707 |

The emulator receives a body at once and delays its response, which favors an early release. The figures in parentheses are for a store
that receives 90 MB/s, as a real one does. The price is that a failed upload reads its inputs again.

The wrong guess was that small, uniform batches are best because they release their memory sooner. Each job that leaves a batch splits a GET
in every pack, and connections became the limit. Priority for compaction breaks the latency limit of 500 ms, since appends need all their
memory at 1,600 MB/s.

These were not built:

| Option | Reason |
|---|---|
| Streaming a PUT from its GETs, which would hold a byte for 0.15 s | The checksum precedes the body |
| Multipart uploads | Stores need not offer them, and an incomplete upload is garbage that no intent or listing shows |
| Chunks of 16 MB in a requested compaction (940 by calculation) | It improves only the benchmark's settling, and leaves more objects |

## On real processes

Three runs of `saturation` on a 32-core virtual machine whose host was contended. None had a violation, and all are invalid because the
generator fell behind. The earlier code was not run beside them.

| Acknowledged MB/s | `sustainedMBps` | `ackP99Ms` | MB per CPU-second | RSS, MB |
|---|---|---|---|---|
| 890, 1,074, 1,179 | 588, 719, 782 | 17,383, 13,197, 11,526 | 239, 257, 267 | 1,851, 1,815, 1,820 |

Settling took 10 to 11 s for 21 GB of packs, against 8 s in the simulation. Both targets are missed because of the ingest: at 3.8 CPU-seconds
a GB, four cores allow 1,050 MB/s in total even if they are never idle.

Compaction also progresses on a degraded store. In single runs on a shared machine, one node took 47 MB/s in 100 segments, with 70 s of faults:

| Faults | Segment chunks written in their first 60 s | `ackP99Ms` | Bytes read for each byte |
|---|---|---|---|
| 55 writes a second, a node's share in `store-throttled` | 2.4 GB | 462 | 0.89 |
| Those of `store-brownout` | 2.1 GB | 620 | 0.94 |

## Bounding the backlog

Delaying checkpoints would stall a container's log, and with it the light tenants. Instead the backlog moves memory from appends to
compaction. With a quarter of the node (`poolMiB=288 containers=8 segments=1250 rateMBps=400 seconds=300`), the packs level off at 32 GB,
and the ingest falls to between 120 and 200 MB/s (before the early release of inputs).

- **The backlog is the bytes that arrived after their segment became due.** Counting all due bytes would throttle writers whenever
  many slow segments reach their hour together.
- **A capacity of zero was not a bound.** A budget without charges grants one request, so a writer kept half its rate, with a checkpoint
  for each append. `CompactionBacklogTest` found that; the budget now holds a charge at the bound.
- **Bytes that expire in their packs, or whose job fails, do not count.** Otherwise one damaged object could stop a node.

**Known cost.** Little append memory means small checkpoints, and a full chunk takes one GET for each checkpoint. That run made 15,300 GETs
per GB, against 1,400 for a container of the fleet. On real processes, a lasting overload would therefore be limited by the CPU.
