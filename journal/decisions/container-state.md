# The container's state and concurrency model

## Problem

Appends, reads, checkpoints, table merges, compaction and collection all use the same rows. A checkpoint must be the state
at exactly one committed log position, readers must not see uncommitted changes, the audit needs one journal version with
exactly its tables, and a takeover may not read the tables. Pravega's tracker has defects of each of the first two kinds
(an inconsistent snapshot, aborted changes visible through a cache).

## Options

1. **A shared memtable** with dirty rows, a copy at each checkpoint, and version checks for background work. Each row
   would need an uncommitted, a committed and a checkpointing value, and replay would need stored rows. Not built.
2. **Immutable snapshots** (chosen). The state is the tables plus the live log headers, and every consumer derives the
   rows that it needs. The state machine's cache is private and disposable. One publisher writes the tables, and background
   work gives it functions to run, so a compaction's check that its inputs are unchanged is an ordinary read.

The second costs CPU and heap: each operation is applied twice, and its header stays in memory until its checkpoint. A slow
transaction delays checkpoints. A batch that waits for a cold row delays later batches of its container.

## Measurements

Both used temporary drivers that called `ContainerRuntime` directly.

**Pipeline.** In simulated time with latencies close to the `s3-standard` profile, one container took 400 MB/s of 1 MB
appends to 16 segments for 15 s: acknowledgement p50 206 ms, p99 342 ms, none refused, at most 485 MiB of the append
budget. The log window began as 8 slots. By calculation that sustains about 400 MB/s at best, even with 16 to 32 MB
chunks, so it became 32. One run of `hot-container.json` on real processes acknowledged 275 MB/s; it was invalid, because
the machine was overloaded and the generator and emulator fell behind.

**CPU.** 64 containers, each with 156 segments and 700 writers, took 96,000 appends a second of 256 bytes in batches of 30.
The figure is for the whole process, with the generator and an in-memory store but no RPC, in the third 26 s period of each
run. The two versions ran side by side on 32 cores at a load average of 45 to 80.

| Checkpoint replay | Appends per CPU-second, three runs |
|---|---|
| Segment by segment, after reading every writer's row | 132,915; 128,468; 129,143 |
| In log order, reading a writer's row only if the log does not determine it | 139,320; 142,222; 150,496 |

The code keeps the single pass, but reads every writer's row again because of the open token (below); that combination was
not measured.

The target of 200,000 for a whole node is not reached. In a profile of the first version, 29% of the Java samples were in
checkpoint replay, 21% in assembling log chunks, 12% in composing packs, 9% in row cache lookups and 9% in the state
machine. With fewer than two appends per segment in a log chunk, per-segment objects cost about as much as per-append ones.
Headers held as primitive arrays would shrink the first three; that has not been tried.

## Defects and wrong guesses

- Creating a segment pinned its new id in the row cache, which planned a load that no command waited for and stopped the
  container. The first test found it. `RowCache.put` now sets a row without a load.
- `OpenWriter` first logged only the generation. If the writer's row expired while that operation was in the live log,
  replay gave last sequence 0, and the client's next append would be a gap forever. Found by reasoning; the operation now
  carries the sequence. For the same reason generations come from a container-wide counter.
- In `zombie.json`, an abandoned `OpenWriter` attempt committed after its retry and fenced its own client. The request now
  has a token, which the log and the row keep. Letting the client choose the generation would have needed no format change,
  but a delayed attempt could then revive a fenced process, whose appends would be taken for duplicates.
- An append was charged its payload plus 128 bytes, about its heap size. But the budget is sized for direct memory, and
  is larger than the heap: tiny appends during a stalled checkpoint would have exhausted the heap. The charge is 768 bytes.
- Every container was limited to three quarters of the budget, while writers are slowed only at the whole budget. A
  node's only container was therefore refused without being slowed first. The limit now applies only on a shared node.

## Do the tests detect errors?

Each of these changes failed at least one test of `core.container`: answering a duplicate before its original commits,
skipping the ownership probe, evicting rows with uncommitted changes, ignoring the live log bounds, ignoring the writer's
generation, and making a tail live without the commits that it missed.
