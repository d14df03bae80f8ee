# Running blocking code deterministically

Takeover, checkpoints, compaction and collection are easiest to check as straight-line code that blocks. A seeded
simulator needs to decide which task runs next. The options below were weighed; only the last was built.

| Option | Objection |
|---|---|
| Write `core` as chains of futures | Hard to read, and cleanup no longer has `finally` |
| One platform thread a task, with a token passed between them | A kernel context switch for each step, and a killed process leaves its threads behind |
| Virtual threads with our own scheduler | Needs one non-public JDK constructor |

The constructor is used in one class, `Coroutine`, which is not part of a node. A killed process's threads are never
resumed and are garbage collected, so no `finally` block runs, as with SIGKILL.

A virtual thread also unmounts when it contends for a JVM-wide lock, which happens when seeds run in parallel. If the
driver went on to the next event, the order would depend on that contention. It waits instead until the task blocks
through the scheduler.

The simulator interleaves tasks only where they block, so it cannot find a data race. State is therefore confined to
one serial executor, and the tests on real processes cover the rest.
