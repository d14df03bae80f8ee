# The cost of an inherited log

## Problem

A new owner reads the live log of its predecessor back, up to 15 s of the container's load, and checkpoints it. On 60 machines, planned moves stalled appends for up to 5 s.
In a trace on 15 machines, the first append of a new owner was applied 5 to 110 ms after it served, so the rows were not the cause. But the commits of its first second
took 300 to 750 ms instead of 140, and up to 1.7 s in a burst.

We simulated two production nodes with the emulator's latencies, each with one link that all its transfers share in pieces of 256 KiB, including its clients' appends. CPU time is not simulated.
The target read 90 MB in one second, with 64 GETs of 1 MB in flight, and each log PUT of any of its containers shared the link with them.

## Options

Each cell has the slowest append of three runs, in ms, whose moves inherit different amounts of log. Containers ingest 6 MB/s, and the target has four of its own. Without a move, the slowest append takes 470 to 590 ms.

| Variant | Handoff; links of 120 MB/s | The same from an owner with 80 MB/s | Failover of two; 150 MB/s; only the target's own containers | Handoff of 400 MB/s; 3 GB/s |
|---|---|---|---|---|
| Before | 962, 888, 597 | 990, 890, 596 | 1,323, 664, 939 | 1,913, 2,476, 2,162 |
| The owner checkpoints before the handoff, for at most 1.5 s | 499, 508, 507 | 1,049, 932, 696 | Not applicable | 2,552, 2,263, 2,084 |
| The inherited log waits for the ordinary thresholds | | | 790, 728, 811 | |
| The reads in flight cover 320 ms of the log | 520, 568, 479 | | 559, 495, 502 | |
| A: they cover 160 ms | 473, 568, 498 | 536, 572, 548 | 507, 500, 533 | |
| A, and the ordinary thresholds | | | 507, 534, 532 | |
| B: inherited checkpoints take none of the eight slots | | | | 585, 1,294, 551 |
| **A, B, and checkpoints of 32 MB instead of 64** | 524, 568, 498 | | 551, 500, 502 | 585, 608, 551 |

- **The owner's checkpoint was the first idea, and fails where it matters.** A container usually leaves a slow owner, whose checkpoint then misses any deadline and is wasted. A hot container writes as much during that checkpoint as it covers.
  It does nothing for a failover. We built it only in the simulation's driver.
- **A delay only moves the burst.** With the window, it gains nothing more.
- **A window, and not a rate.** It follows the link's latency by itself, and its size follows the container's load, so the total in flight does not depend on how many containers carry that load.
  The minimum of 1 MiB keeps a light container from holding the recovery budget and its headers for seconds.
- With B alone, the second hot run stalled after 4 s. We infer that the live log reached its limit, since nothing is published before the inherited log. Smaller checkpoints overlap their reads and uploads.
- Ending a checkpoint at the boundary between the epochs changed nothing.
- A checkpoint of over 2,048 segments still takes a slot, because the slots also bound the heap of unpublished rows.

## Real processes

Three nodes with 15 MB/s in six containers shared three cores with the emulator and the generator. `tc` limited each node to 20 MB/s inbound and 40 MB/s outbound. One node was drained or killed in second 26.
The builds differed only in this change. Each figure is the highest p99 of a second, in ms, from one run; it is about 300 without a move.

| Scenario | Before | The window | The window, and reads spread at 4 MB/s for each checkpoint |
|---|---|---|---|
| Drain | 1,458 | 635 | 823 |
| Kill; the seconds above 500 ms | 2,007; 6 | 1,761; 2 | 1,614; 2 |
| Drain with `retentionSeconds`, in alternating runs | 5,308; 4,112 | 2,343; 2,245 | 2,179; 2,572 |

- **Spreading the reads gained nothing,** and would delay a checkpoint for which appends wait. It was removed.
- **Wrong guess: the remaining 2 s were the read-back.** With retention, the benchmark's checker reads every append of the last 10 s from the new owner. The page cache then fetched the whole inherited log
  in one round, 22 MB on each node, and the checkpoint read it again. That load belongs to the benchmark, but consumers that lag would cause it too.
- **A limit of two page loads in flight** lowered that stall to 1,606 and 1,761 ms, but took 3,700 GETs instead of 460, so it was removed. Not built: a checkpoint that takes its log chunks from the page cache.
- The 635 ms fall in the prefetch, which reads 64 KiB of each log chunk in one round: 8 MB for a container. Not built: a smaller first read, which can add a round to a takeover.

## What remains

The bytes are the same: a move still costs its target one read and one write of the live log. On a link of 120 MB/s, which the failover fills to 90%, appends took over 1 s for 14, 5 and 6 s before, and for 6, 5 and 5 s with A and B.
With 32 containers at that utilization, the ordinary checkpoints that followed still delayed appends by 2.4 to 3.6 s, against 5.0 to 5.8 s.
A moved container gets up to twice as many packs and extent rows for its inherited log.
