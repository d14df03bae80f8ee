# Recovery from an outage of the store

## Problem

`store-outage` fails all requests for 25 s, and kills two of six nodes meanwhile. The store then fails 30% of the requests and accepts 300 writes a
second. The target is that no append waits over 35 s. A run with a sixth of the load still had 50 s, so the cause was the number of requests, not the bytes.

`OutageRecoveryTest` has the same faults in the simulator, and takes a second. A trace of its slowest container showed each cause in turn.

## Changes

Each row includes those above it. The figures are the longest wait for each seed.

| Cause | Change | Seconds |
|---|---|---|
| | Before | 43.5 to 45.9 |
| Each container filled its window with 32 tiny log chunks during the outage: 2,000 PUTs that had to precede everything else | No permit for a log chunk while an earlier one keeps failing | 40.7 to 41.8 |
| A third of the errors are 503s, so the scheduler limited reads too, and halved and doubled the rate of writes every few seconds | Each error of another status excuses one 503 | 36.2 to 39.2 |
| A request that had failed throughout the outage kept its backoff of 1 to 2 s, at a failure rate of 50% with its probe | The end of an outage restarts the backoffs | 30.9 to 41.1 |
| Six unlucky attempts then cost 7 s again | After errors, while the bucket answers others, an append's backoff is 1/16 of its wait instead of 1/4 | 31.5 to 33.6 |

The first three rows are of four seeds, and the last of eight.

## The share of each node

Those eight seeds were lucky: 11 of 60 exceeded 35 s, and unrelated changes made the test fail. In those runs, a node with 16 takeovers kept 40 to 60 writes a second, while
one that only committed had over 100. The rate rose and fell by factors, which preserve any ratio, and each decrease reset it to the mean of the last 2 s.
A decrease now leaves 6 writes a second for each session with a waiting create, and starts from the current rate up to 16 for each.

| Variant | Seeds | Over 35 s | Longest, seconds |
|---|---|---|---|
| Before | 30 | 6 | 38.6 |
| Smaller decreases with the wait; a threefold urgency of creates; 64 excuses | 30 each | 7; 4; 8 | 37.5; 39.2; 38.6 |
| Appends and takeovers retry as soon as the outage ends, as in all later rows | 30 | 5 | 38.0 |
| Permits first after 1 s | 30 | 16 | 41.8 |
| An additive increase of 100 a second; with retries first in the queue | 30 each | 2; 3 | 35.1; 37.6 |
| A minimum of 6; 10; 16 for each session | 30 each | 0; about 1; about 6 | 33.5; 35.0; 42.1 |
| **The minimum of 6, and the retained rate** | 60 | 1 | 35.2 |

The constants were tuned on the first 35 of those seeds. The median is now 30.8 s.

## Real processes

All runs were on four cores of a busy machine, and precede the change of the shares.

| Workload | Before: `ackMaxMs`, unexplained takeovers | After |
|---|---|---|
| Three nodes, 48 containers, one kill, 150 writes a second, 5 MB/s; seed 1 | 56,656; 13 (invalid run) | 32,702; 0 |
| The same, seed 2 | 47,350; 0 | 32,031; 0 |
| `store-outage`, which saturates four cores, so that both runs are invalid | 68,813; 1 | 48,398; 0 |

## What failed

- We expected memory to be the cause, and eviction to cure it. The budgets were not full.
- The shorter backoff for throttled requests too gave 30.5 to 37.0 s, and took the share of deletions in `AdaptiveLimitTest`.
- Tripling the urgency of retries for the growth of the rate changed nothing (31.6 to 33.9 s).

## Cost

A store that is limited and also returns other errors gets as many surplus requests as it fails. What remains is a takeover's seven serial writes, each
of which waits about 0.4 s for the limited rate.

## The tail of the simulation

One to five seeds in a hundred still exceeded 35 s. Traces of the slowest containers showed three causes.

1. A container had opened after 3.4 s, and then waited 5 s for its first permit. Its node had no waiting create, so its rate had fallen to 25 writes a second, while another's had risen to 210.
2. A takeover's round of about 50 GETs waited for the unluckiest, whose backoff doubled from 10 ms: over a second.
3. One PUT failed 20 times in a row, and waited for a whole round of the queue each time, 200 ms.

| Variant | Seeds | Median | p90 | Longest | Over 35 s |
|---|---:|---:|---:|---:|---:|
| Before | 45; 150 others | 31.0; 31.1 | 32.5; 33.5 | 33.7; 35.4 | 0; 2 |
| A: a permit that has waited 0.7 s counts as a backlog | The 45 | 29.9 | 31.4 | 33.2 | 0 |
| B: takeovers have the backoff of appends | The 45 | 30.8 | 32.1 | 34.6 | 0 |
| A and B | The 45 | 30.0 | 31.2 | 33.5 | 0 |
| **A, B, and C: a failed request keeps its turn** | 60; 150 others | 30.1; 30.0 | 30.8; 30.7 | 32.9; 32.2 | 0 |
| The same with a minimum of 4 for each session | The same | 30.3; 30.4 | 31.1; 31.2 | 31.8; 32.6 | 0 |
| The final code, which counts the backlog at each decrease | 180; 135 new ones | 30.0; 30.0 | 30.6; 30.8 | 32.6; 31.7 | 0 |

After other changes to the scheduler, one of 150 further seeds took 44.7 s, and the next 31.8 s. A random run of 503s among the reads had used up the 16 excuses, so the node limited all its requests to about 200 a second.
Its throttled writes sustained that limit, and its takeovers got 65 reads a second. Reads now have 48 excuses. With 32, that seed took 29.7 s, and with 48 all 150 passed.

C was not measured alone. The outage itself takes 25 s. What remains is chance: the nodes send about 500 writes a second to a limit of 300, so over half
of the attempts fail, and one request in thousands fails 15 times in a row.
