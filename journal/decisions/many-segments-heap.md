# The heap of a node with 200,000 active segments

## Problem

One default node with 200,000 segments in four containers, each with a 32-byte append every 10 s, stalled after 9 to 12 minutes and then exited with
`OutOfMemoryError`, in three of three runs of 9b870776.

`jstat` showed the trigger. The old generation has 342 of the heap's 512 MiB. Once live data filled it, there was no young collection for 75 s,
and three full ones a second. The slower node then queued more appends, whose lookups took more heap. The budgets assumed the whole heap, and that the
block cache's soft references would yield. They do not: the JVM keeps one for a second for each free megabyte, which here is longer than a table chunk lives.

| Holder during the stall | Heap | Was bounded by | Now |
|---|---:|---|---|
| Byte arrays, mostly table blocks | 115 MB | A soft limit of 128 MiB | `HeapMonitor` resizes the cache after each full collection. A long scan bypasses it |
| 477,000 extent rows of unpublished checkpoints | 80 MB | Nothing | They are kept encoded, and the append budget covers them. Uploads have a budget, which limits a checkpoint's segments |
| 1.1 million futures of row lookups, one for each key and run | 22 MB | Nothing | `LookupPipeline` holds at most 256 blocks and 16,384 keys |
| 200,000 summaries of the compaction scan | 25 MB | Nothing | A scan holds 65,536, two large ones run at once, and the next round continues after them |

The lookup of writers had the opposite fault: its window of 128 keys lies in one block, so a cold publication read its blocks one after another.

## Runs

Each is one run on four cores of a busy machine with up to 30% CPU steal, against `s3-standard`. The offered rate is 0.64 MB/s.

| Version | Result |
|---|---|
| 9b870776 | Stalled at 9 minutes, and exited at 11 |
| The four changes, with uploads in the budget of publications and merges, and scans through the cache | Young collections never stopped. From 9.5 minutes, 0.06 to 0.77 MB/s with a p99 of up to 119 s. Stopped at 14 minutes |
| A separate budget for uploads, and long scans bypass the cache | 0.63 MB/s or more for all 21 minutes, with no failure or violation. The p99 of 30 s intervals had a median of 519 ms and a maximum of 1,191 ms, on 0.9 to 1.7 cores |

The changes were not measured one by one, since a run takes 22 minutes.

## Options that were not built

- **A shorter `SoftRefLRUPolicyMSPerMB`.** The lifetime differs only threefold between an empty and a full heap, so any value either empties the cache or keeps it.
- **Blocks in direct memory.** Without reference counts in every lookup, each hit copies 32 KiB.
- **A budget that a checkpoint holds until its publication.** A later checkpoint could hold what an earlier one waits for, which is a deadlock.

## Wrong guesses

- We put uploads into the budget of publications to save a share. Thread dumps showed a convoy: each 25 MB request at the head of the queue held up the
  publications and merges of all containers.
- An append that is alone in its segment now returns nothing at its commit. That return had also been the sign of progress, so a container was taken
  for stalled after 5 s. `BackpressureTest` found it.

## Remains

The work still grows with segments times checkpoints, and each scan still reads every packed extent, so the node's CPU rises until the first compaction.

At three times the load (600,000 segments), the node neither crashed nor failed over in 9 minutes, but it acknowledged only 0.02 to 1.35 of 1.9 MB/s, on
less than two cores. Appends reached their timeout of 120 s after 3 minutes, and all writers had failed after 6. In a thread dump, the merges of three
containers waited for that of the fourth, since each takes over half of the table budget. So writers are slowed, but far below the node's CPU limit.
