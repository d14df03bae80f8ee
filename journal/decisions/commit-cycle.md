# The commit cycle

## Problem

`fleet-slice` cost $14.5 of requests a TB, against a target of 10, and each commit made its own write to the witness. The node's limit of 200 commits a second
did not bind light containers: periods ended at 320 ms, and an idle container wrote at once, so 1,024 containers on four nodes made 3,700 PUTs a second for 8 MB/s.

## Design

All containers of a node are due at the end of one cycle, and hot or fast ones at its halves, quarters or eighths. [The rules](../../docs/internals.md#commit-interval) replace
[a period for each container](commit-schedule.md). A container that has written stays active until its next due time, so it writes at most once in a cycle, even if it was idle. The number of
active containers at the end of a cycle sets the length of the next. `CommitScheduleTest` shows at most 206 commits a second for 256 containers at four request rates.

The cost is latency: a sequential writer on S3 Standard commits every 160 ms instead of 120, and a node with 256 active containers every 1.28 s.
A chunk that waits for its tick no longer counts as a pending commit, since the controller takes 1 s of that for congestion.

## Measurements

Each is a single run of a quarter of its workload, with fence leases and write sets, on four cores of a machine with a load average of 50 to 80, without AOT caches.
No run alternated with the old code. [docs/performance.md](../../docs/performance.md#latency-and-cost) has the runs with fixed intervals.

| Run | p50, ms | p99, ms | PUTs a GB | GETs a GB | Dollars a TB |
|---|---:|---:|---:|---:|---:|
| `fleet-slice` on two nodes for 60 s; its two moves stalled 426 and 562 ms | 224 | 338 | 1,764 | 1,871 | 9.7 |
| `zonal-log` on one node for 30 s, with a bucket down for 12 s | 45 | 227 | 22,466 | 4,794 | 42.7 |

The checker's reads do not shrink with the workload, so a quarter has more GETs a GB than a full run. In `zonal-log`, commits need a journal record for about the first 0.4 s of the outage,
which is over 1% of so short a run. That is inferred from the rules, not traced.

## The witness's CPU time

A profile of a quarter of `fleet-slice` attributed the whole rise since format 5 to the witness: of 11.4 CPU-seconds a GB, 0.57 in ZooKeeper's send thread, 0.7 in the tasks that write
batches, and 0.4 in timed parks and futexes. A batch now starts after the loop's queued tasks, sleeps only if it would be too early, and bypasses Curator and the deflater.
It still passes ZooKeeper's send thread. **The gain of each of these changes was not measured alone.**

## Wrong guesses

- **The commit latency tells a fast log from a slow one.** It has two stable states: at 160 ms, the chunks of `zonal-log` are 1 MB, and on a busy machine their commits then took longer than the threshold.
  Two quarter runs stayed there, with a p50 of 103 and 160 ms; the second had scaled the latency by the chunk's size. The median GET, which has no body, now decides too.
- **A smoothed mean suffices.** Ten slow commits at the start of a bucket's outage would make a fast log slow for over a second. The estimate now moves by at most 1 ms for each commit.

## Hedges

A log PUT is hedged after three medians, but was never hedged before 75 ms. That minimum is now 20 ms, since a commit to three buckets waits for the slowest. This was not measured alone.
