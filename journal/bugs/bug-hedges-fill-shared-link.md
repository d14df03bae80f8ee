# Hedges and probes took half of a shared slow link

Found by an independent model tester. Two nodes shared 5 MB/s, and were offered 11 MB/s for 10 s. An ideal system drains that burst in 76 s.

**Cause.** A copy was deferred only for 5 s, and only while `TransferLimit` was lowered. That limit soon took the queue for its baseline. Every answer earned budget for copies, including
small GETs and the copies themselves. And two store probes of 256 KiB repeated every 2 s for as long as they were slow.

**Fix.** While the link has had a queue, large copies share one budget of the node, which earns 5% of the log's bytes. A copy that is answered first earns three times its size, so
copies continue where they help. A slow probe is repeated early only until its result is slow.

Each row is one run of real processes, except for the first, which includes two of the tester's.

| Build | Drained after, s | Copies and probes in the first 76 s | Highest p99, s |
|---|---|---|---|
| Before | About 200, 173, 167 | 57, 43, 47% | 91, 99, 82 |
| A copy only if a later log PUT of similar size was twice as fast | Not in 165 | 42% | 66 |
| The budget, with a refund for a winning copy, and fewer probes | 99 | 12% | 53 |
| **The same with the threefold reward, and pacing** | 98 | 15% | 47 |

The probes' change alone accounts for 88 against 32 MB of the 825 MB that the link could carry after the burst.

**Wrong guesses.** The second row passed the simulation, whose queue drops nothing. On the real link, lost packets made some PUTs much slower than others, although their copies
mostly lost too. And a plain refund starved the copies of a faulty store: its simulated p99 was 2,782 ms, against 563 with twice the size and 403 with three times.

**Remains.** Each node still sends 16 MiB of log PUTs whatever the limit, which overflows this link's queue of 8 MiB.

**Tests.** `LimitedLinkTest.nodesOnOneLinkDrainABurstWithFewCopies`, `AdaptiveLimitTest.largeHedgesContinueOnAFaultyStoreAfterAQueue` and `TransferProbeTest`.
