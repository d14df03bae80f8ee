# Compaction keeps pace on a saturated node

## Problem

A node on one core was offered 260 MB/s of compressible appends in 40 segments. It acknowledged 207 to 278 MB/s, but compaction got only about 60 MB/s of that core.
The backlog grew to 14 GB in two minutes. [Moving memory](compaction-backlog.md) from appends begins at 7 GB, and had slowed nothing by then.

## Decision

Appends wait for credit that compaction earns: each compacted byte earns the bytes appended in the last 15 s, divided by the backlog. If a fraction f of the appends needs compaction, the two rates
are equal at a credit of 1/f, so the backlog settles at f times 15 s of appends without an estimate of f. It applies only while a round has outlasted its interval, the backlog exceeds the append budget, and the processors are busy.

## Runs

Single runs on a shared machine, where other work took 5 to 40% of the node's core. Rates are of 5 s each.

| Variant | MB/s before pacing began | MB/s afterwards | Backlog, GB |
|---|---|---|---|
| Before; 260 MB/s offered | 207 to 278 throughout | | 14.2 and growing |
| Pacing above 75% CPU; 300 MB/s | 130 to 254 for 41 s | 104 to 149, then 176 when the node got only 68% of its core | 1.4 to 3.0 |
| Above 50%; 100 MB/s, then 250 | 116 to 180 for 20 s | 65 to 175, in cycles | 0.9 to 1.9 |
| The same with a gradual recovery; 120 MB/s, then 300 | 175 to 204 for 20 s | 104 to 179, rising with the MB per CPU-second, whose cause was not traced | 1.4 to 2.1 |

`TwiceCapacityTest` has no noise. At a capacity of 100 appends a second, its periods of 15 s have 185, 120, 95, 95, 95, 96, 97 and 101.

## What failed

- Steal time and neighbours keep a saturated process far below 100%, so a threshold of 75% switched the pacing off.
- Ending the pacing as soon as compaction was on time made the node alternate between 85 and 170 MB/s. The credit now continues at 1.1 times the recent rate until appends stop using it.

## Not built

- **No burst at all.** The first 20 s of an overload run at up to 1.7 times the capacity, so the throughput is not within 10% of *that* peak. Preventing it means pacing before compaction is late,
  which would delay the appends of every busy node at the start of each round, and refuse short bursts that cost nothing.
- **Pacing without the processor's load.** A throttled store or an hourly round of slow segments also makes compaction late, and slower appends would not help it.
- **A priority for compaction's threads.** Java cannot raise it, and a round would stop all appends for seconds.

## Limit

A node whose compaction is bound by its memory or its link, with over half of its processors idle, is slowed only by the older bound of 7 to 36 GB.
