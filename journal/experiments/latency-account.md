# Where an append's time goes

## The problem

`zonal-log` had a p50 of 103 ms and a p99 of 345 on a contended host, against 71 and 250 at 9b870776. `vehicles-slice`, `rolling-restart` and `hot-container` missed their targets narrowly.
On an idle machine, d2f7c6d8 had 45 and 246, so most of that regression was the host's. But it cost $48 a TB there, against a target of 45.

## The account

Temporary timestamps followed each commit in a quarter of `zonal-log`: one node on six cores of a machine with a load average of 50 to 60. Cells are the p50 and p99 in ms, at d2f7c6d8.

| Phase | Three log buckets | One is down |
|---|---:|---:|
| The client's batch and the tick, by difference | 19 | 19 |
| PUTs: the slowest of three, or of two | 13, 44 | 11, 36 |
| A fence probe that the lease does not cover | 0, 0 | 0, 0 |
| The journal record in flight, and the slot's own | 0, 10 | 120, 225 |
| Witness | 1, 15 | 1, 12 |
| **Acknowledgement** | 35, 68 | 150, 265 |

A record goes to the journal's chunk bucket on S3 Standard. Its PUT took 40 ms, where the profile has 28, its fence GET 26, and its write to the witness 1.

## Changes of the log

Each row is one run of 30 s with an outage of 15 s, with only that change. The load average rose from 53 to 159 and fell to 93 during the series, which outweighs the smaller gains.

| Change | Load | Outage: p50 of a commit | Other evidence | Dollars a TB |
|---|---:|---:|---|---:|
| None | 53 | 127 | | 51.1 |
| A record's response is read on arrival. It had counted as a log PUT, and waited for a [pass](../decisions/polling.md) | 54 | 115 | Its PUT takes 29 ms | 52.3 |
| A record is written beside its progress markers, not after them | 58 | 133 | Such a PUT had taken 86 ms instead of 38. The model below gains 7 ms of p50 and 23 of p99; **this run shows no gain** | 50.4 |
| A slot does not wait 50 ms for its third copy if the previous commit lacked one | 115 | 139 | The first 2 s of the outage were 7 ms faster than the rest, and not 20 slower. The 3 s after it had 79 records instead of 285 | 48.3 |
| A fast log writes every 40 ms, not 20, while its commits take over 80 ms | 159 | 139 | It **costs** 10 ms of an append's time in the outage | 42.5 |
| A log bucket counts as fast from the start | 103 | 139 | Not exercised: no run of this series began slowly. One earlier run had a p50 of 104, and 13% fewer PUTs than its repetition with 51 | 50.2 |
| All five | 93 | 113 | | 44.6 |

The last change removes a second stable state. A log that counts as slow writes chunks of 1 MB, which delay the GETs that decide whether it is slow. We infer that from the PUT counts, and from one trace that began with periods of 154 ms.

## Changes of ticks and handoffs

**None of these was measured alone** on an idle machine.

| Change | Evidence |
|---|---|
| Connections change loops after a tick has read them, not before | In `vehicles-slice`, a chunk had half the usual size and the next one twice, on one node and twice in 38 quiet seconds. Those appends took up to 460 ms |
| Appends whose rows load after the hold get a chunk of their own | After a crash, up to 7% of the chunks left such appends for another cycle. It can double the PUTs of a container whose rows are never cached |
| An owner commits every 20 to 40 ms while its handoff is prepared | Its last commit took a median of 94 ms before, and about 55 after |

## The result

Full workloads on an idle machine, each valid and without a violation. The first two ran alone, and the others beside each other on 10 to 14 cores. *Before* is d2f7c6d8 or b2eb47ff.
*After* had all eight changes, but an earlier rule for the third copy, which also counted one that was 50 ms late and still preceded its commit.

| Workload | Figure | Target | 9b870776 | Before | After |
|---|---|---:|---:|---:|---:|
| `zonal-log` | p50 | 35 | 71 | 45 | 46 |
| | Steady p99 | 70 | 246 | 246 | 218 |
| | Crash stall | 1,000 | 862 | 830 | 892 |
| | Dollars a TB | 45 | 34.1 | 48.0 | 43.9 |
| `zone-outage` | Steady p99 | 150 | | 236 | 215 |
| `vehicles-slice` | Steady p99 | 400 | | 377 | 359, 367 |
| `rolling-restart` | Planned stall p50 | | | 396 | 348, 366 |
| | Planned stall p99 | 450 | | 537 | 497, 494 |
| `hot-container` | Planned stall | 750 | | 5,313 | 940 |
| `fleet-slice` | p99; PUTs a GB; dollars a TB | 350; 2,500; 10 | | | 324; 1,808; 9.7 |

## The bounds that remain

### A log bucket is down

The journal is serial, and a record takes a PUT, a GET and the witness: 30 + 29 + 2 = 61 ms on average. A stored slot waits for half of the record in flight, or a little more, and then for its own.
An append thus takes 5 (client) + 10 (tick) + 11 (PUTs) + 35 + 61 + 2 (witness) = 124 ms. The p99 of one fence GET alone is 83 ms, so no schedule reaches 70.

The outage is 42% of `zonal-log`, so its median is the 86th percentile of the healthy appends. A Monte Carlo model with the emulator's latencies, ticks of 20 ms and no CPU time gives:

| Protocol | Outage: p50, p99 | `zonal-log`: p50, p99 | Why not |
|---|---:|---:|---|
| Markers before the record | 130, 234 | 39, 216 | |
| **Markers beside the record** | 123, 211 | 39, 195 | |
| Hedges after 1.5 medians | 122, 199 | 39, 186 | A seventh more journal PUTs |
| Two fence GETs, of which the first counts | 111, 180 | 39, 168 | It doubles the chance of a wrong 404 |
| The next PUT beside the fence GET | 108, 180 | 39, 167 | A record would no longer prove that its predecessor has committed |
| A lease of the journal's fence | 80, 138 | 39, 126 | A contender would have to wait before it reads the journal's end. It needs a new model and fault matrix |

Only the last meets the 150 ms of `zone-outage`, and none meets the 70 of `zonal-log`. Ticks of 10 ms would save 5 ms of the median, and double the log's PUTs.

### Planned stalls

A stall is the slowest append within 5 s of a move, and the p99 of about 21 moves is their maximum. That covers over 600 chunks, whose slowest PUT is about three sigma late.
In the model, **without any handoff**, this figure is 396 to 477 ms (10th to 90th percentile), and exceeds 450 in a quarter of the runs. The handoff itself is the last commit (55), the record (30), its confirmation (55)
and the first commit (100), or 240 ms. In local traces, the worst stalls coincided with the start of a JVM on the same cores, or were first commits on a new JVM. The longest of the idle runs have the same times, but were not traced.

In `hot-container`, an append of 16 MiB is nearly always in flight, and its PUT takes 95 + 186 = 281 ms at the median. The owner waits for one and the target writes another, so a stall is about 281 + 85 + 281 = 650 ms,
plus the resending of 200 MB and the slowest of up to 32 PUTs on each side.

### The inherited log of a hot container

`hot-container` also stalls for seconds in some runs, before and after these changes, so 5,313 against 940 is no measured gain. In a trace, the new owner served normally for 1.4 s, and then wrote almost nothing for 2 s.
At 400 MB/s the live log is about 500 MB. The recovery budget of 128 MiB checkpoints it 64 MB at a time, twice in parallel, and we infer that the waiting checkpoints take all eight slots until the append budget is full.

| `recovery-memory` | Planned stall in alternating runs of 14 s on six busy cores, ms |
|---|---|
| 128 MiB, the default | 4,452; 1,550; 2,398 |
| 448 MiB; 384 MiB, twice | 1,188; 1,264; 1,353 |

The default is unchanged. The same budget bounds the heap of those checkpoints and the copies of small appends, and no run has tested three times as much of either.

## Wrong guesses

- **The witness and the leases cause the regression.** Together they take 1 to 2 ms at the median.
- **The first commit of an epoch waits for the witness by a defect.** It often waited 20 to 180 ms. A trace showed slow responses of ZooKeeper to all nodes at once, while a JVM started on its cores.
