# Takeover and fencing

## Problem

The store is our only durable component, and it offers create-if-absent but no lock or rename. A paused owner must be unable
to acknowledge after its container has moved, for any length of pause, and recovery must not slow down with history.
Epochs in key names stop two owners from colliding, but for that very reason the stale owner's PUTs keep succeeding.

## Prior art

This comes from notes on the source and issue trackers of Pravega (commit `3142a01075`) and SlateDB. We ran neither.

From Pravega we take the epoch and offset in chunk names, metadata tables stored as chunks, a small journal of snapshots and
deltas that breaks the bootstrap cycle, computable journal names in place of listing, a full snapshot as an epoch's first
record, and a durable note of each chunk before it is written.

| | Pravega | Epochstore | Why we differ |
|---|---|---|---|
| Fence | BookKeeper and ZooKeeper; PUTs are unconditional | A seal in the owner's next slot | We have no second durable system |
| Root of recovery | A snapshot pointer kept through the write-ahead log | The last of the consecutive epoch records | Create-once objects allow no mutable pointer |
| End of a journal | 11 misses in a row, since a failed create skips an index (pravega/pravega#6252) | A seal; a PUT is retried until its outcome is known | A gap then always means damage |
| Zombie records | Replayed, then overridden by the successor's snapshot; a late truncation once survived (pravega/pravega#6200) | Cannot be written | There is nothing to undo |
| Crash loop | Each failed epoch lengthens the replay | A failed contender creates no epoch | The bound must hold after failures too |
| Zombie chunks | A delete task queued beforehand; no orphan scan | The takeover marks pending intents; an audit finds PUTs that land after the DELETE | A queued delete can run before the paused PUT |

SlateDB also fences with an empty object in the next log slot. It lost acknowledged writes when its collector deleted that
object (slatedb/slatedb#352), so our two seals per epoch are permanent. It claims the epoch before it fences; we fence first,
so an epoch record can state where its predecessor ends, and recovery reads only the latest epoch's journal.

## Decisions

Only the chosen options were built. `docs/takeover.md` has their figures and the method.

- **The first snapshot is inside the epoch record.** A separate object would add a serial PUT, and an epoch that is claimed
  but has no state.
- **The log window is 32.** The first guess was 8. By calculation, 8 PUTs in flight with in-order commit leave no headroom
  for 400 MB/s in one container. The cost is 31 marked keys per takeover, which fit in one DELETE request.
- **The log scan overlaps the journal seal.** It starts from a log start that may be stale, so it only fills a cache of
  content. Its result is validated from the sealed log start.
- **A handoff reads no probes.** Probes guard against sealing a lost slot, and here the owner has sealed already. A round is as
  slow as its slowest GET, so fewer requests shorten it: 91 ms at the median in simulation, with 15 requests.
- **Hints are worth publishing with offsets.** The simulated median is 799 ms with no hint, 548 ms with the epoch and 309 ms
  with both offsets.
- **A lost latest epoch record is detected.** Otherwise a contender would claim that epoch again and reuse its keys. Three
  more GETs in an existing round look for objects that were written after the record.

## Misses

The p99 target is 1 s. With no hint at 10,000 epochs, a full journal and a full log, the simulated p99 is 1,004 ms. If the old
owner also saturates its window, it is 1,682 ms and 22 rounds, because the owner outruns the shorter seal ranges. A first range
sized from the rate seen during the scan might save rounds; it has not been tried.

## Can the tests fail?

Each change below was applied alone to the production code, and the 44 tests of `DamagedStoreTest` and a subset of
`FencingTest` were run. Unchanged, the code passed 400 seeds of 12 racing contenders with pauses, kills, wrong hints, lost
responses, and late and duplicate requests.

| Change | Failed tests |
|---|---|
| Commit a log chunk when any PUT of the window completes | 2 |
| Mark the log seal as garbage | 1 |
| Do not seal the journal | 6 |
| Do not seal the log | 5 |
| Use the log start read before the journal seal | 2 |
| Ignore a header's proof that a free slot was committed | 8 |
| Report a hole without reading it again | 5 |
| Accept any existing epoch record as one's own | 3 |
