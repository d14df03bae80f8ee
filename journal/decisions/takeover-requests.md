# Takeovers within 472 store connections

## One long log

One container gets 354 connections, and a full live log has 512 headers. Its scan took two rounds, so three scenarios of `TakeoverBoundTest`
exceeded their bounds by one. Removing the limit from the test was wrong: it hid the cost.

The round that seals the log sends a single PUT, and the end does not depend on slots that a later header proves committed. The scan now reads the last 256 slots,
and the rest are read during the seal. The claim still waits for all of them. The round trips are again 5, 7 and 10.
With variable latency, two wide rounds are still slower than one: the median with an exact hint is 373 ms, against 308 ms without a limit.
Also, if one of the older chunks is lost, the end is sealed before the loss is reported.

Not built: reading the log during the journal scan. The log start is unknown then, so a short log would cost hundreds of 404s.

## Many short logs

When three of four nodes died, appends stalled for 3.5 to 3.8 s, against a target of 3 s. The simulation had one node take over 192 containers with 5 commits
a second, at S3 latency. The node sent 15,700 requests a second, the limit of its connections, so only the request count mattered.

| Requests up to the last container's first acknowledgement | Before | After |
|---|---|---|
| Free log slots | 9,085 | 5,522 |
| Free journal slots | 4,985 | 3,632 |
| Log headers | 5,261 | 5,261 |
| Log chunks read again, by checkpoints and hedges | 5,321 | 602 |
| Journal records, epoch records and tables | 2,746 | 2,735 |
| PUTs and DELETEs | 3,257 | 2,362 |

One seed each, with a hint that is two log slots behind:

| Change | Requests | Last acknowledgement, ms |
|---|---|---|
| None | 30,655 | 2,172 |
| 128 running takeovers instead of 64 (rejected) | 31,034 | 2,186 |
| A: distant probes at 32, 128, 512, ... slots above a hint | 27,884 | 2,002 |
| B: a margin of 4 log and 2 journal slots for the hint's age, instead of 16 and 8 | 27,279 | 1,886 |
| A and B | 24,558 | 1,767 |
| A, B, and deferred checkpoints of inherited logs | 19,012 | 1,464 |
| The same with a margin of 8 and 4 (chosen) | 20,114 | 1,538 |

- The first guess was that the memory budget admitted too few takeovers. Admitting more only raised the median, from 1,192 to 1,382 ms.
- With a hint six slots behind, which heartbeats of 400 ms allow, the margin of 4 took 1,843 ms and that of 8 took 1,496.
- Old hints gain less: 2,246 became 1,842 ms at 25 slots behind, and 2,132 became 2,051 with a hint from the epoch's start.
- The consecutive probes above the end, 16 and 8, stay: they detect lost objects. With A, a longer run of lost slots above the hint is less likely to be noticed.
- A second failure within 15 s finds the deferred log still live, and reads its headers again.

On a shared machine with a load of 70 to 110 on 32 cores, real processes stalled for 5,549 ms before and 6,303 ms after (one run each, with the margin of 4).
