# When to compact

**Problem.** Chunks should reach 64 MB, yet a slow or idle segment must not keep a mostly dead pack alive.

## Emptying every sparse pack shrinks the chunks

The obvious rule empties a pack once less than a quarter of it is live. But under steady load every pack gets there, as
its faster segments fill their chunks. The rule then evicts the others early, which makes younger packs sparse in turn.

Measured in the simulator (`CompactionTest.sparsePacksDoNotShrinkTheChunksOfSteadySegments`: 16 segments, two hours,
a target scaled down to 64,000 bytes):

| Rule | Chunk objects |
|---|---|
| Evict everything from a sparse pack | Mean 45,182 bytes, smallest 12,582 |
| **Evict only segments too slow to fill a chunk within the maximum pack age** | All at least 60,000 bytes |

The cost is dead space: under steady load, a pack lives until its slowest segment fills a chunk.

Once faster segments were packed too, packs became sparse after half an hour and evicted the slow segments, although others still kept
them stored. A pack now evicts only if all its remaining segments are slow. `-DlongRun=small-chunks` fell from 327 to 223 chunks.

## No compaction cursor

The first plan had a durable offset for each segment, below which everything was compacted. A hot segment that bypasses
the packs for a year would never advance it, and its first packed extent would cause a scan of that year. Work is now
derived from the pack rows, whose age is bounded, and the search for small chunks to merge is bounded by size and time.

## Pack rows in pages

A pack's row listed all its live extents, so one full chunk rewrote the rows of up to 250 packs. With ten times the fleet's segments,
table writes were 9.7% of the ingest (`-DlongRun=pack-row-rewrites`).

| Option | Table writes | Remark |
|---|---|---|
| A count and a hash of the live extents | Not built | `fsck` and `repair` would lose the list, and compaction its index |
| An immutable list, and a bitmap of released extents | Not built | Each release still decodes whole lists |
| **Pages of 16 extents** | 2.8% | A row of the earlier formats is a page that covers all segments |
| **A small round also waits for the next checkpoint's publication** | 2.5% | 9,900 instead of 16,300 table PUTs a day. The merge policy changed between these runs too |

Most of the remainder is the write amplification of merges. Pages cost more while there are few packs: 1.6% against 1.1% in the first five minutes.
The quick version of the scenario therefore cannot detect the old layout; `PackRowTest` does.

Each round still scans all pack rows, which is proportional to the number of packed extents.

## CPU time

A slow segment's hour does not fit in memory, so its bytes need two passes through the store: three writes and one read. In a profile of
a quarter of fleet-slice on a shared machine, settling took 4.1 s for 2.1 GB of packs. The socket calls took 1.7, checksums 0.2, the
compiler 0.7, and planning and publishing 0.15; the rest is merges, the audit and the benchmark's own calls. One task for each batch, with
asynchronous requests, cut the wake-ups of virtual threads in settling from 4,600 to 3,400, although it had a third more bytes.
