# Spending PUTs on acknowledgement latency

With a fixed 100 ms commit interval, fleet-slice had an `ackP99Ms` of 255 to 260 against a target of 250, and 2,375 of
2,500 allowed PUTs per GB. The question was what buys the most with the remaining 125.

## Model

A Monte Carlo model of in-order commits used the `s3-standard` latencies and fleet-slice's container rates, which range
from 2.7 to 22 MB/s. It leaves out the client and all CPU time.

| Policy | p50 ms | p99 ms | Log PUTs per GB |
|---|---|---|---|
| Fixed 100 ms | 130 | 246 | 1,707 |
| Fixed 95 ms | 127 | 241 | 1,792 |
| 100 ms, hedging the slowest 5% of PUTs | 130 | 244 | 1,792 |
| 114 ms, hedging the slowest 20% | 141 | 259 | 1,796 |
| Interval proportional to rate^-1/3 | 126 | 231 | 1,707 |
| 100 ms, halved above 13 MB/s | 124 | 232 | 1,787 |

The guess had been that hedging would win, since the target is a tail. But a log-normal tail is thin: a copy sent at
the 95th percentile seldom finishes first. The slow appends are those of the busiest containers, whose chunks are largest.

The continuous interval is best, but containers on one thread would no longer write in one wake-up. Halving needs no
timer and no rate estimate, so it was built (`342ac7c`).

## Measured

These are local runs on 16 cores of a busy machine, and the noise is as large as the effect. fleet-slice ran for 20 s,
without history or moves, alternating. So short a run inflates the PUTs per GB.

| Seed | Fixed: p50, p99, PUTs per GB | Halved when busy |
|---|---|---|
| 1 | 161, 293, 3,379 | 141, 252, 3,468 |
| 2 | 148, 261, 3,360 | 141, 253, 3,461 |
| 3 | 150, 270, 3,384 | 150, 272, 3,490 (flagged invalid) |

In one run each of a quarter slice, whose containers are less busy, p99 was 256 ms with the fixed interval and 257 with
halving.

Two runs measured nothing, because `bench` removes node settings from the environment: one with a hedge delay, and one on
`s3-express` with a 40 ms interval. Their unchanged PUT counts showed it. For
`s3-express` at 40 ms, the model gives a p99 of 62 ms and 4,267 log PUTs per GB.

## An adaptive interval

Halving left p99 at 252 to 262 ms, and did nothing for `s3-express` or for a node with 64 light containers.

| Design | Outcome |
|---|---|
| Each container's interval proportional to rate^-1/3 | Not built: a node's only, light container would wait 250 ms |
| A node budget divided by the roots of the rates | Not built: it needs rate estimates, and one hot container slows all others |
| A PUT for each 140 ms and for each 2 MB (`d2c6a93`, chosen) | Near the cube root over fleet-slice's rates, bounded, and it follows a burst at once |

Deadlines are no longer aligned between containers. A due chunk is written when the next request arrives, which needs no
wake-up either, and hides part of the client's 20 ms pacing.

The runs below are a quarter of fleet-slice ([node-cpu.md](../experiments/node-cpu.md)) for 50 s with seeds 1, 2 and 3, at `d61bbd5` and
`5bc9db6`. Eight ran at once, on four cores each of an otherwise idle machine. All were valid, with no violation. The fixed
intervals also write on arrival.

| Store and policy | p50 ms | p99 ms | PUTs per GB | MB per CPU-second |
|---|---|---|---|---|
| Standard, fixed 100 ms | 138 to 140 | 260, 255, 253 | 2,422 to 2,427 | 130, 141, 148 |
| **Standard, 140 ms and 2 MB** | 133 to 135 | 247, 241, 240 | 2,442 to 2,446 | 134, 144, 149 |
| Standard, 125 ms and 2.8 MB | 133 to 135 | 253, 248, 244 | 2,444 to 2,449 | 133, 142, 149 |
| Standard, 170 ms and 1.4 MB | 133 | 244, 244, 245 | 2,438 to 2,445 | 137, 143, 150 |
| Standard, client messages a quarter of the latency apart | 142 to 144 | 260, 259, 260 | 2,313 to 2,324 | 135, 145, 155 |
| Express, fixed 100 ms | 73 to 74 | 152, 147, 141 | 2,429 to 2,431 | 136, 141, 143 |
| Express, fixed 40 ms | 36 | 83, 78, 79 | 5,059 to 5,071 | 119, 122, 124 |
| **Express, adaptive** | 30 to 31 | 68, 65, 64 | 6,094 to 6,221 | 109, 116, 114 |
| Express, fixed 20 ms | 24 | 60, 57, 57 | 9,381 to 9,403 | 103, 108, 107 |

The node limit has a price. In a quarter of `small-appends` (single local runs), PUTs per GB fell from 38,039 to 23,550, but
p50 rose from 116 to 180 ms and p99 from 215 to 327.

**Wrong guess.** Chunks were first kept half a commit latency apart, since each commit waits for the slowest earlier PUT. On
real links that fed back: larger chunks were slower, so they became larger. A container at 81 MB/s had a mean append latency
of 215 to 240 ms, against 158 to 193 with halving on other machines. `cc9b25e` removed the rule, after the runs above.

## Hedging

The first version (`d4bfb17`) was off by default, had a fixed delay, and limited only concurrent copies. On 60 machines, one
stalled connection held a container's commits for the 10 s timeout. The default delay now follows the bucket's latency, and
answered requests fill a token bucket, so a congested store gets at most 5% more load. The method is that of the table above.

| Case | Hedge delay | Append p99 ms | Read p99 ms | PUTs per GB |
|---|---|---|---|---|
| 0.2% of requests take 100 times as long | Off | 8,708; 8,212; 8,831 | | 2,309 to 2,351 |
| | **Default** | 319, 328, 282 | | 2,446 to 2,453 |
| 100 random reads a second | Off | 245, 242, 243 | 106, 103, 102 | 2,443 to 2,446 |
| | **Default** | 249, 246, 242 | 104, 103, 104 | 2,443 to 2,445 |
| | 120 ms | 244, 243, 244 | 107, 108, 103 | 2,543 to 2,547 |
| | 60 ms | 244, 245, 247 | 97, 96, 96 | 2,549 to 2,554 |
| Express | 20 ms | 66, 61, 61 | | 6,391 to 6,565 |

As modelled, hedging buys little without stalls. The fixed delays exhausted the PUT budget; a larger one was not tried.

Hedging later failed `verify zombie` on MinIO, in one of three runs: the takeover took 61 s instead of 31. Both copies of one log PUT had
stalled, and each held the key's lock until its own 30 s timeout. A copy now follows a GET of the key, which waits behind that lock, and
otherwise adds one GET's latency to a hedge. The figures above predate it. Closing the original's connection was rejected, since a stalled
network path does not deliver the close either.

## Cold rows

A batch that waits for a row delays its container's later batches. A local run with two nodes, ten requested moves and a kill
timed every row load after its 52 takeovers. The first load of an epoch took up to 161 ms. Of the other 4,066, the median took
0.5 ms, and 23 took over 20 ms (at most 139), all within the first 314 requests of their epoch. Letting batches pass was
therefore not built: at that point nearly every batch has a cold row of its own. A container whose active rows exceed the block
cache was not measured.
