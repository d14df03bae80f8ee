# A node that inherits thousands of containers

**Problem.** Two nodes serve 4,096 containers at 10,000 appends of 1 KiB a second, and one is killed. The nodes, the emulator, ZooKeeper and the clients share four cores.
An independent model tester found that the survivor [ran out of heap](../bugs/bug-many-containers-exhaust-heap.md). After that fix it took 90 to 130 s, and appends timed out.

**Limit.** The cores carry 5,000 to 7,000 store requests a second, and a takeover needs about 100, so 2,048 need 30 to 40 s if nothing else runs.

## Where the time went

| Consumer | Measured | Change |
|---|---|---|
| Commits | Each container wrote every 1.28 s with two fence probes: a demand of 9,600 requests a second | The cycle grows beyond 1,024 containers, and further while takeovers are queued |
| Checkpoints by timer | A demand of 273 a second, of about 12 requests each | The delay grows beyond 512 containers |
| Checkpoints under memory pressure | They were promoted above the takeovers, and small, since the append budget had shrunk to 108 MiB | No promotion while takeovers are queued; the budget keeps a quarter, and half of that may be buffered |
| Checkpoints of inherited logs | About 20 requests for each takeover | Small logs are deferred for up to half of the takeover budget |
| Heartbeats | 32% of the node's samples: each takeover caused one, with two full statuses of every container | Periodic heartbeats report queued takeovers, and the state and the damage are read alone: 15% |
| The choice of a container to checkpoint | 18% of the samples, since each commit visited all containers | One visit selects several, and a bound on the total saves most visits: 7% in an intermediate version |
| Slots above a hint | 12 requests for each takeover, which only save a round | Omitted while takeovers are queued |

The append credit had a target of 380 ms, which no append meets in a long cycle. It would have kept every writer at 16 MiB for each cycle, so the target now exceeds the cycle.

## Runs

Each row is one run, and includes the changes above it unless it says "before". Other work kept the machine's load at 90 to 160 on 32 cores, and took part of the four, so only large differences count.

| Build | All served after, s | Failed appends | Slowest append, s | Slowest of another client, s |
|---|---:|---:|---:|---:|
| Before. An exclusion had moved nearly all containers to the killed node | 100 | 290,691 | 132 | 51 |
| Cycle, checkpoint delay, heartbeats, credit | 65 | Some, once the emulator was full | 120 | 49 |
| Choice of the container | 74 | 0 | 119 | 37 |
| Budget of a quarter, no slots above a hint | 70, and 95 | 0 | 89, and 96 | 59, and 19 |
| No promotion | 95 | 0 | 115 | 84 |
| Small logs deferred; with priority over the other work | 62 | 0 | 64 | 59 |
| Half of the budget buffered; with that priority | 50 | 0 | 75 | 12 |
| The same, without priority | 55 | 0 | 82 | 18 |
| Before, without priority | 87 | 181,018 | 132 | 90 |
| Final, without priority, beside a run of unit tests | 63 | 0 | 119 | 61 |

The other client has eight segments, so its figure depends on their position in the queue. The tester's bound for it is 60 s, which the last run missed.
The times to serve all containers come from samples every 5 to 11 s.

## Rejected

- **Fewer probes above the end.** They are half of a takeover's requests, but they detect lost slots whenever the witness is behind, which a contender cannot know.
- **A heap limit that exempts payloads.** Unacknowledged appends, which are all charged as heap, fill the budget during a catch-up, so checkpoints would hardly grow.

## Cost

With over 1,024 active containers, an append waits up to 1.25 ms for each of them. While takeovers are queued, that wait reaches 10 s.
With over 512 containers, retention and collection see a change later, by the longer checkpoint delay. The larger budget can hold 18 MB more heap. The live heap was about 300 MB of 512.

**Tests.** `CommitScheduleTest.cycleLimitsTheCommitRateOfManyContainers`, `MassTakeoverTest.nodeWithManyContainersCheckpointsEachLessOften`,
`AppendMemoryTest.selectionAmongManyContainersVisitsFewForEachCheckpoint` and `AppendCreditsTest.waitForTheTickOfALongCycleDoesNotLowerTheCredit`.
