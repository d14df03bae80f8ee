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
`s3-express` with a 40 ms interval. Their unchanged PUT counts showed it. Hedging is thus compared only in the model. For
`s3-express` at 40 ms, the model gives a p99 of 62 ms and 4,267 log PUTs per GB.

Hedging (`d4bfb17`) stays behind that option. A real store also has requests that stall for seconds, which the profile
lacks; without hedging, one of them holds a container's commits until the 10 s timeout. With the option, log PUTs take
the slower path through a virtual thread.
