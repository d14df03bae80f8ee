# What limits appends on a degraded store

`store-throttled`, `store-brownout` and `slow-bucket` missed targets that [earlier versions met](measurements.md#a-degraded-store).

## Three alternating runs

cd3cd32c is compared with itself without [pacing](../decisions/upload-pacing.md), the [budget of copies](../bugs/bug-hedges-fill-shared-link.md) and the [changed verdicts](../bugs/bug-wrong-and-late-verdicts-on-buckets.md).
The four workloads ran side by side on 32 otherwise idle cores, with a warmup of 10 s: `store-brownout` on 11 cores and the others on 7 each. That is too few for it and for `zonal-log`,
and all its reports say `valid: false`. The host delayed the first run without the changes, in which `zonal-log` did not finish. No report has a violation or an unexplained takeover. Latencies are in ms.

| Workload | Figure and target | Without | With |
|---|---|---|---|
| `slow-bucket` | Maximum, 6,000 | 8,012, 6,427, 7,188 | 5,755, 5,239, 6,099 |
| | Steady p99, 350 | 377, 338, 336 | 340, 334, 336 |
| | MB per CPU-second | 147, 171, 180 | 162, 172, 168 |
| `store-throttled` | p99, 450 | 530, 549, 598 | 462, 509, 561 |
| | MB per CPU-second | 154, 176, 185 | 174, 180, 175 |
| `store-brownout` | p99, 550 | 1,542, 1,143, 825 | 1,056, 890, 896 |
| | Maximum, 1,500 | 2,640, 2,214, 1,695 | 2,064, 1,767, 1,746 |
| `zonal-log` | p50 | 163, 146 | 154, 128, 145 |
| | Steady p99 | 515, 381 | 582, 522, 492 |
| | Crash stall | 1,953, 1,347 | 1,926, 1,942, 2,081 |

`zonal-log` has three times its usual p50 on both sides. So these runs neither show nor exclude that its tail has become worse.

## Causes

- **The healthy p99 is about 90 ms higher** than in the earlier versions: 334 against 240 in `slow-bucket`. The commit interval has grown from 100 to 160 ms, and each commit waits for the witness. That is the size of the change in
  `store-throttled`, from 371 to 467, but it was not tested by undoing either.
- **`store-brownout`** was traced with two nodes on five busy cores. In its first three seconds, even the median PUT took 95 to 142 ms instead of about 60, the median GET doubled, and the hedge delays followed.
  No rate limit applied. Responses to clients were late too, which suggests the CPU time of failures and new connections. Later seconds had a p99 of 450 to 950 ms. An untraced run after the
  reward for winning copies had the same figures, so the remainder is open.
- **`slow-bucket`.** In a run with two nodes, the controller took one for saturated 4 s after the fault, and failed over a container that was renewing its epoch. Two takeovers through the slow bucket, of 8.5 s each,
  stalled it for 20 s. With the controller's verdict over a whole checkpoint period, the same run had no takeover, and a maximum of 6.8 s.
  What remains is the renewal: a hot container's log PUT takes 2 to 5 s in that bucket, and the epoch must finish those in flight and write its seal there.

## Rules and timers

| | Before | After |
|---|---|---|
| Rules that cancel or move work because of a bucket | 2: renew the epoch, relocate an upload | The same 2, both only while the latency is still high |
| Conditions that withhold a copy | 2: the bucket's budget, and a timer of 5 s | 2: the bucket's budget, and the node's |
| Limits on background transfers | 1: bytes in flight | 2: also the rate of uploads |
| Timeouts in those | 1: the 5 s | 3: 180 s of a limited link, 4 s of pacing, 2 s of an idle log. None cancels anything |
