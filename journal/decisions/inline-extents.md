# Many slow segments: inline extents and merges of packs

## Problem

One default node had 200,000 segments in four containers, each with a 128-byte append every 10 s (2.56 MB/s). After six minutes it used 1.2 cores, wrote 9.5 bytes for each appended one, and both were rising.
A segment gained 240 extent rows an hour, so its last hour took 240 GETs. Reading 2.7 MB from 500 segments fetched 1,457 MB. The targets were 0.5 cores, a write amplification of 4, a p99 of 400 ms,
a takeover of 1 s, 30 GETs, and 20 times the bytes read.

A profile of 8,300 samples showed that the extent rows were not the largest part:

| Work | Samples | Cause |
|---|---:|---|
| Row loads for appends | 2,850 | With 50,000 segments in turn and 16,384 cached, none ever hit. Each load searched every header of the live log, twice |
| Publication | 1,340 | Segment, writer and extent rows, in pages that each replayed the whole log |
| The event loop | 1,160 | |
| Compaction's scan | 1,100 | Every extent, every 10 s |
| Table merges | 880 | A checkpoint's rows filled about 13 chunks, and level 1 held 1 MiB |
| Checkpoint uploads | 520 | |

## Where the index of small extents lives

Only the last option was built. The others were rejected on paper.

| Option | Why not |
|---|---|
| Keep the rows, and merge packs | It meets the 30 GETs, but adds a tombstone to each row |
| The index in the pack, and one row for the pack | A read needs an index GET and a data GET in each pack, or a second cache. Nothing records which extents are live, so deletion needs a new rule, and marking, `fsck`, repair and incremental backups each need a second path |
| The same for all extents | A fast segment's lookup would visit hundreds of packs, or its bytes would be rewritten once more |
| Rows for groups of neighboring segment ids | One seek finds all of a segment's extents. But writer generations consume the same serials, so the ids of a fleet that grows slowly are sparse, and a group would hold one extent |
| **The index in the pages of the pack's row** | The pages already listed each live extent. With its position and times, they are the index |

The chosen layout changes neither the pack format nor the rule of deletion: a pack is marked when its last page is gone. So no model changed. `MetadataView` returns inline extents like rows, and reads, retention,
marking, `export` and backups needed no change.

- **A merge is its own code path.** Through the planner of compaction, each segment would have looked up 15 pages three times.
- **A merge holds no inputs until its publication.** Inline extents never change, so it suffices that those which remain still cover an output exactly.
- **Whatever a merge cannot move gets a row.** That one rule covers damage, an unreachable bucket, a stalled upload and a concurrent truncation.
- **Segments with short age limits keep their rows.** Retention looks up each extent about six times, which would cost more than the rows.
- **The summaries of compaction are not incremental.** That would need their heap all the time. Merges leave a fifteenth of the extents, and `ScanSchedule` spaces the scans.

## The tables

Segment and writer rows take about 135 bytes for each segment and checkpoint, which is more than the extents did. So the delay of a sparse checkpoint doubles, sorted rows bypass the batch, and level 1 grows to hold them.

| Capacity of level 1 | Table writes, MB/s |
|---|---|
| 1 MiB, with extent rows and checkpoints after 15 s | 8 rising to 18 |
| Half of the previous merge of level 0 | 3.1 to 5.8 |
| Equal to it | 3.8 to 5.5, and 1.7 once it had escaped from the cycle below |
| **Twice that** | 1.9 in the first ten minutes, and 2.9 over 52 |

**The wrong guess** was that a fraction of level 0 suffices, since its chunks overwrite each other. But an empty level 1 is merged after one checkpoint, whose rows are all distinct. The output then exceeded the capacity, moved down, and left the level empty again.

Compressed table blocks were not built. They would save about 45% of these bytes, but chunks are sized, and merges budgeted, by their stored bytes, so compressible rows would need a raw size in each descriptor.

## Row loads

A Bloom filter in each log header cut the search of the log from 1,950 samples in 120 s to 940 in 180 s, although the log is longer. Bimodal insertion then made a third of the loads hits.
It also lets most new rows die young: before, each one survived several young collections, and a full collection ran every 10 s. Between merges of packs, the node went from 0.55 to 0.49 cores.

**The latency had another cause.** The median was 250 ms, against about 180 for cached rows. A tick reads the sockets and writes the chunk, so an append whose rows must be loaded was applied a few milliseconds
too late, and waited a whole period. A due chunk now waits briefly for the requests that are already queued. In simultaneous runs with appends of 32 bytes, the median of six 30 s intervals fell from 250 to 187 ms,
and their p99 from 375 to 523 ms to 317 to 447, for 4% fewer log PUTs. CPU time was 0.41 against 0.37 cores, which one pair of runs cannot distinguish.

## The page cache

Loading a page once its own misses reach a sixteenth of it bounds the amplification, but a consumer that catches up on extents of 200 bytes would make 370 GETs for each page. So hits also earn credit, which pays for the next pages at their second miss.
Sparse readers earn none.

## Runs

All runs shared four cores with up to three other clusters, on a machine with a load average of 40 to 100. Except where a section above says so, the changes were not measured one by one.

| Run | Cores | Write amplification | Median of the p99 of 30 s intervals, ms |
|---|---|---|---|
| Before, minutes 2 to 6 | 1.19 | 8.1, rising | 523 |
| Without the wait for queued appends, minutes 3 to 52 | 0.49 | 4.5 | 563 |
| With it, and a pack age of 8 minutes, minutes 2 to 14 | 0.60; 1.1 while 200,000 chunks were written in 3.5 minutes | 4.6 | 477; about 300 without background work |

- **A write amplification of 4 is out of reach with hourly chunks.** The log takes 1.28, and packs, merged packs and chunks 1 each, before any table.
- **The longer checkpoint delay slows takeovers.** In two simultaneous restarts, they took 2.5 s on average with it, and 1.9 s without. Table writes were about 2.7 against 3.6 MB/s.
  It stayed because an hour otherwise has 240 checkpoints, whose merged and unmerged packs can exceed 30. Two further restarts, at a load average of 166, took up to 71 s in both builds and show nothing.
- **Reads.** 1.1 MB from 500 segments fetched 21.9 MB from an idle node, and 52 MB in a run whose window included a table merge.
- **The first long simulation failed.** With years 512 times shorter, objects grew by 11% between its last two days, against a limit of 5%. Four points were the permanent objects of its own takeovers, and the rest
  reversed a fall of the day before. With years 256 times shorter, and so half as many takeovers a day, the same limits hold.
  A review ran the first scale for 11 years (8 days), and it failed again: objects grew by 6.7%, or by 8.1% with 16 readings in each sample. The takeovers' own objects add 462 a day, which is 4 to 5%.
  The daily mean of the segment chunks was 6,800 to 7,100 on days 3 to 6, and then 8,200 and 8,500; single readings range from 4,100 to 11,700. That rise is unexplained, and the committed scenario ends after 6.4 days.

## Remains

- **The node can fall into a slow state.** Waiting appends pin their loaded rows, `HeapMonitor` then shrinks the block cache, and each load needs GETs. With 200,000 segments that followed restarts and a shortage of CPU time,
  and ended by itself. With 600,000, appends timed out after three minutes, as before. Table merges were no longer the limit.
- Each checkpoint still rewrites the row of every active segment and writer.
- A slow segment still gets a chunk every hour, which is 55 PUTs a second for this node. A second level of merged packs would save most of them.

## Found on the way

A new random history made a repair revive a sealed segment whose deletion was lost, with the suspension `METADATA`, although marking had removed its writers. The suspension is now `APPENDS`.
