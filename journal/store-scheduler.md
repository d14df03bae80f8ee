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
- From 4 on, changing any one constant by a factor of 1.3 to 2 moved the first column by less than 7%.
- The simulated purge at a limit of 1,000 keys a second gets 886 to 919, with 1 to 4 slow appends in 500.

Known weaknesses: the onset of heavy random throttling costs a dip of a few seconds, which is why the last column is worse than in the first row. At 120 writes a second, the p99
is about 900 ms. A burst that meets a limit before any traffic has been accepted starts from a low rate, and needs 3 s to reach the store's.

## Bytes in flight

With readers on a link of 200 MB/s, appends had a p99 of 1,350 ms. `TransferLimit` brought it to about 310 within 10 s, at the same read rate.
Judging one halving was not enough: again the other nodes hid its effect, and the queue became the baseline. A store that is ten times as slow for all or half of the
requests keeps its readers' concurrency. Checkpoints were exempt at first, until a run on separate machines showed that they are what fills an uplink.

## Hedges

In the model, with 15% errors and 10% slow requests, the p99 was 400 ms with a hedge at three times the median. Two changes together gave 277: a copy of a small PUT
sends no probe while other PUTs succeed, and a request that is already late gets its next copy after half the delay. The probe had doubled the chances of an error or a slow response.

## Connections

A class, and a container within it, may hold a multiple of the *free* connections. That one rule gives headroom and minimum shares without reservations.
Counting a container's connections over all classes was wrong: its stalled readers blocked its own appends. The limit costs a lone takeover of a full live log one more round trip.

The HTTP pool kept connections by event loop, and replaced another loop's idle connection by a new one. A busy node then reached over 700 descriptors, because closing is
asynchronous. Now it replaces one at a time, and borrows the others.
