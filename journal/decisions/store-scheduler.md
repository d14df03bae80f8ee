# One scheduler for a node's store requests

## Problem

Each container had its own retry loop and concurrency limits. On 29861ca, `store-throttled` had a p99 of 23.5 s and `store-brownout` of 5 to 18 s.
A takeover of 192 containers opened 8,227 descriptors, and a DELETE that timed out was resent unchanged for ever.

Prototypes on 29861ca had shown what matters (single runs, p99 in ms):

| Workload | Change | p99 |
|---|---|---|
| `store-throttled` | An adaptive write limit, with appends waiting in the open chunk | 447 |
| A smaller variant | The same; encoded chunks wait instead; a DELETE counts as one request | 497 and 637; 7,038; 1,554 |
| `store-brownout` | None; hedging alone; also appends ahead of reads in the client | 17,891; 14,107; 568 |
| A smaller variant without reads | None; a 250 ms hedge; repeated copies; a hedged verification | 862; 780; 611; 519 |

The wrong guess then was that connections and cold rows caused the brownout. It was mostly the client's one thread.

## The request class belongs to the task

The first plan was a view of the store for each class. But row loads, queries and the audit all read through the same tables and block cache, so every
reader would have needed another parameter. A scoped value that forked tasks inherit needs one line at each entry point.
The price is that a task without a tag has the highest priority.

## The adaptive rate

The hard part is that several nodes share the limit, so one node's decrease does not cure it. That looks just like random errors.
`ModelCluster` simulates four schedulers with 32 containers, which make 320 commits a second at a p99 of 235 ms. Cells are the mean p99 in ms of two to ten seeds.
The first two rows cover 30 s from 10 s after the fault's start, and the others the first 30 s.

| Controller | 220 writes a second | 525, then 220 | 1,000 requests of any kind, many readers | 30% random 503 |
|---|---|---|---|---|
| 1. Measure, fall to 92% of the accepted rate, and take what remains for noise (e19f30c1) | 1,155 | 1,025 | 6,690 | 325 |
| 2. Fall with each window's throttled fraction; noise only if it persists at half the rate | 649 | 3,529 | 12,373 | 358 |
| 3. Fall at each throttled response, to below the mean accepted rate | 530 | 484 | 1,335 | 575 |
| 4. Even steps, at most one in 50 ms; growth with the wait of log PUTs | 528 | 483 | 247 | 620 |
| 5. No such growth under heavy throttling; throttled reads lift the separate write limit | 486 | 474 | 239 | 582 |
| 6. While appends wait, every class may borrow tokens | 430 | 406 | | |

- Controller 1 passed every test with one node. With four, each learned the others' load as noise, and 24 to 33% of all requests were throttled.
- With 2 and 3, the nodes' shares drifted apart, to between 20 and 90 requests a second, and the slowest node set the p99. An additive increase was too weak
  to prevent that. Growth that follows the wait of appends equalizes what matters.
- Step 6 was no part of the controller. Only appends could borrow, so each turn of another class first repaid the debt, and the log PUTs left in bursts.
- With 4, changing any one constant by a factor of about 2 moved the first column by at most 7%.
- The simulated purge at a limit of 1,000 keys a second gets 886 to 919, with 1 to 4 slow appends in 500.

Known weaknesses: the onset of heavy random throttling costs a dip of a few seconds, which is why the last column is worse than in the first row. At 120 writes a second, the p99
is about 900 ms. A burst that meets a limit before any traffic has been accepted starts from a low rate, and needs 3 s to reach the store's.

## Bytes in flight

With readers on a link of 200 MB/s, appends had a p99 of 1,350 ms. `TransferLimit` brought it to about 310 within 10 s, at the same read rate.
Judging one halving was not enough: again the other nodes hid its effect, and the queue became the baseline. A store that is ten times as slow for all or half of the
requests keeps its readers' concurrency.

Having tested only that factor hid a collapse. At four times, the latency varied around the threshold, each good window ended the series of decreases, and readers
fell to 6% of their rate. A series now lasts until growth has undone it, which gives 86 to 99% (65 to 88% at 3.5 times). Ending it at a clear cure instead, or raising the
baseline only by half, brought the link's p99 back to 500 to 1,300 ms.

Checkpoints were exempt at first, until a run on separate machines showed that they are what fills an uplink. With the collapse, that made a node whose store was five times
as slow stall its appends: the worst second's p99 was 3,211 ms, against 1,188 with the exemption and 1,253 on e1a485d (shared machine, one run each).
With the fix and no exemption, it was 1,139.

## Hedges

In the model, with 15% errors and 10% slow requests, the p99 was 400 ms with a hedge at three times the median. Two changes together gave 277: a copy of a small PUT
sends no probe while other PUTs succeed, and a request that is already late gets its next copy after half the delay. The probe had doubled the chances of an error or a slow response.

The maximum of 1,588 ms below did not reproduce. In 80 simulated runs of a node with 32 real containers under the brownout's faults, maxima were 515 to 844 ms.
The worst were chains of three to six slow or failed PUTs, followed by the verification GET. Those runs had no client, readers, HTTP or CPU time.

## Connections

A class, and a container within it, may hold a multiple of the *free* connections. That one rule gives headroom and minimum shares without reservations.
Counting a container's connections over all classes was wrong: its stalled readers blocked its own appends. The limit cost a lone takeover of a full live log one more round trip; see [takeover-requests.md](takeover-requests.md).

The HTTP pool kept connections by event loop, and replaced another loop's idle connection by a new one. A busy node then reached over 700 descriptors, because closing is
asynchronous. It then replaced one at a time, and borrowed the others. That still [reconnected for most requests](../experiments/vehicles-on-machines.md#run-2-no-faults-100-s-with-metrics) with many buckets.

## On real processes

These runs preceded the fix of the transfer limit, and had 448 connections. All had 0 violations. Some shared an otherwise idle 32-core machine, on separate cores.

| Run | Result |
|---|---|
| `store-throttled`, seeds 1 and 2 | p99 371 and 371 ms; maximum 787 and 915; normal 2 and 5 s after the fault |
| `store-brownout`, seeds 1 and 2 | p99 418 and 412; maximum **1,588** and 878; 424 connections. The cause of the first maximum is unknown |
| Three of four nodes killed, 256 containers | 592 and 591 descriptors, from about 175; stalls of **3,848 and 3,452** ms |
| Four nodes on four cores, killed and restarted | 256 idle containers serve after 20 s, and 2,560 after 56 s, with under 600 descriptors |
| A limit of 500 requests of any kind, with readers | p99 900 in the second after its start, then 240 to 380 |
| `replay`; `purge` | 712 MB/s; 31,047 chunks a second |
| Two segments of a million chunks each | Collected in about 66 s, against 388 s before. The harness marked the run invalid |

The 192 takeovers make about 27,000 GETs, which take 2 s on 400 connections. Takeovers then got 48 instead of 16 times the free connections, and the limit rose
to 472. That should give them 28% more, but was not measured. Fewer probes would be the real cure.

On a shared machine:

- With the store behind an 80 MB/s link and one replay, the p99 reached 1,950 ms, and was 310 to 470 from the fourth second on, with the link full.
- With one node at 44 writes a second for six minutes, garbage grew until it was promoted, and then stayed near 4,800 chunks. The p99 rose from about 250 to 430 ms then.
