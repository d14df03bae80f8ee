# Durable log bytes are an evictable cache

## Problem

A container repeats each store request without a limit, and its work held memory meanwhile. So a few containers whose uploads failed
stopped the appends, checkpoints, takeovers or compaction of their node. Each budget had its own remedy, and each remedy left a case open:
[appends](../bugs/bug-stalled-checkpoints-fill-append-budget.md), [recovery](../bugs/bug-stalled-checkpoints-hold-recovery-memory.md), [takeovers](../bugs/bug-takeover-waits-for-memory.md). Compaction had none.

## Decision

One rule: **work that waits for a stalled request gives up its memory when other work needs it, and starts again from what is durable.**
The store scheduler defines a stalled request (`StoreSession.hasStalledRequest`): it has failed 8 times, or its attempts have taken 3 s longer than a
transfer at 250 kB/s. The 3 s double with each eviction of the same work.

| Holder | Gives up | Starts again |
|---|---|---|
| Checkpoint | Its attempt, and all payloads of the live log | Reads the log back, and uploads under new keys |
| Takeover, or a served container with inherited headers | The attempt, or the epoch | Queues for a takeover |
| Compaction batch | Its uploads | Queues for memory again, one batch at a time |

| | Before | After |
|---|---|---|
| Rules | 8: late checkpoint, unreachable journal, half of the recovery budget, the reserve, its two size limits, its preemption, its queue | 1, applied by three holders |
| Timers | Reserve delay; the journal's reachability; three stall clocks | One poll of 500 ms while work holds memory, and a backoff |

## Options that were not built

These were rejected by reasoning, not by measurement.

- **Release at the first failed PUT**, as the design said. With 30% errors, a checkpoint of ten packs would restart in 97% of its attempts, each time with up to 192 GETs.
- **A lease by time alone.** Under overload all checkpoints are slow while the budget is full, so all would be cancelled and read back on a saturated store.
  Time in the scheduler's queue therefore does not count.
- **Evicting single headers.** Every row lookup searches all headers of its container, so the working set is the whole live log, and a partial cache would
  need up to 512 GETs for a lookup. The unit of eviction is thus the epoch.

## What failed

- Evicting below a quarter of free memory never began for one of several containers, which is refused at three quarters. It now begins at half.
- Without the reserve, the headers of deferred checkpoints blocked the overdraft, and 31 takeovers took over 50 s in `admissionsDoNotPostponeAnEviction`. They no longer count against it.
- A total outage evicted the log too, which helped nobody, and doubled the transfers after it (`fiveMinuteOutageBoundsMemoryAndRetries`). A container whose log is stalled, or was within 4 s, no longer evicts for appends.
- An evicted compaction batch first ended as a failure. Its segments then no longer counted as backlog, so a stalled compaction did not slow the writers (`CompactionBacklogTest`).
- Checkpoints read inherited chunks in the class `APPEND`, because the tasks lost their tag. They are now `CHECKPOINT`.

## Cost and limits

- An evicted container reads its log from the store, also for tails that fall behind, until its next publication.
- If the inherited headers of stalled containers exceed the takeover budget, those containers take turns, and each turn costs an epoch.
- Nothing is evicted while the log's buckets are unreachable or refuse PUTs, since memory may then hold the last copy.
- The headers of an epoch's own log are not evicted. An evicted container may hold only a quarter of the free append memory, as may one whose commits stall.
