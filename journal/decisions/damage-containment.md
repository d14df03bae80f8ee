# Containing damaged objects

## Problem

A read error inside an owner ended its epoch. That recovers from a bad process, but the next epoch needs the same object: one flipped bit
in an inherited payload or a table started a new epoch every 5 s. One corrupt response failed a writer permanently, one 403 let a reader end
the epoch, and a missing table chunk failed every lookup while the status said "serving". Distributed MinIO answers 404 for existing
keys around a restart, which failed 7 of 15 writers.

## Decisions

| Decision | Reason |
|---|---|
| Reread every failure, for 1 s if corrupt and 4 s if absent or refused | One response proves nothing. Each attempt on a corrupt object transfers its bytes |
| The registry never fails a read | A restored object then works at once. An entry only skips the backoff, diverts background work and feeds the status |
| A checkpoint records damaged extents and keeps the log chunk | Waiting would stop the log for all segments. Recording a loss would make a transient 404 permanent |
| Mutations get a retryable error for 90 s | `DATA_CORRUPTED` ends a writer. The first value was two minutes, but the error should precede the client's default timeout of two minutes |
| A blocked takeover repeats without a claim | Each claim leaves permanent objects |
| A 403 still ends a takeover | It may be particular to the node |
| An `Error` in a background job ends the epoch | The job may have left intents, which only the next epoch resolves |

No alternative was prototyped or measured.

## Results on real processes

One container on one or two nodes, with ZooKeeper, the emulator, the CLI and the Java client. Each case ran once.

| Fault | Result |
|---|---|
| Flipped bit in an inherited payload | Only that append is unreadable. Restore, deletion and repair each clear the status |
| Flipped bit in a table's first block | One epoch, `DAMAGED`. Reads by id work and mutations wait. Restore and repair both lose nothing |
| Missing table chunk | The same, but reads fail. A repair returns the segments under `lost+found/` |
| Last journal record deleted after its log was collected, then a kill | All 100,000 bytes remain |
| Lost last log chunk | `DAMAGED` if a peer knew the position. With a single node, only the writer's next append reveals it |
| Corrupt GETs of each kind of metadata during a start | Invisible |
| 403 on a segment chunk | Only its reads fail |
| 404 for 30 s, with and without a takeover | No writer fails, and no extra epoch starts. Reads fail after 4 s, and a starting node exits with 1 |
| `Error` in a deletion, from a patched class | Logged; the next epoch collects |
| 70,000 subscriptions while the container opens | All receive their bytes, after 89,717 refusals |

## What was wrong at first

- The handoff of a `DAMAGED` instance ended it as failed. The simulation found that.
- Compaction skipped damaged extents when it planned jobs, but not when it chose segments. Their age kept their segments due, so each later
  checkpoint became its own chunk, and a missing pack of 1,100 segments filled every round of 1,024. Reading the code found that.
- Both reread timeouts shared one sum of delays, so one corrupt response after many 404s or 403s counted as lasting. In seed 1,594
  that ended an epoch. Each timeout now has its own sum.
- A retried create probes its key with a GET, and a 403 for that GET still ended the epoch (seed 636). The create now continues.
- An owner that verified its own create still stopped after 30 s of corrupt responses. It now rereads without limit. Absence keeps its
  timeout of two minutes, since only a takeover recovers from a slot that is really lost.
- The simulation allowed ten minutes for the status to clear. A mutant that never cleared it survived 1,122 seeds, so it now allows 30 s,
  and the mutant fails at seed 24.

## Remaining weaknesses

- A damaged block with the counters stops all mutations of its container until a restore or a repair.
- A node that alone gets 404s or corrupt bytes kept its containers, [until peers verified its damage](../bugs/bug-node-with-wrong-reads-keeps-container.md). One that gets 403s fails over.
- Damage in the truncated part of an extent is reported until the whole extent is truncated or repaired.
- The simulation corrupts responses, not stored bytes, and rarely reaches a salvaged payload: `salvage-corrupt-append` first failed at seed 1,290.
