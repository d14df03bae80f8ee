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

## No compaction cursor

The first plan had a durable offset for each segment, below which everything was compacted. A hot segment that bypasses
the packs for a year would never advance it, and its first packed extent would cause a scan of that year. Work is now
derived from the pack rows, whose age is bounded, and the search for small chunks to merge is bounded by size and time.

## Known costs, not measured

- A pack row lists all its live extents, so publishing one full chunk rewrites the whole row of every pack that it drew
  from. One row for each live extent would turn that into one tombstone for each input.
- Each round scans all pack rows, which is proportional to the number of packed extents.
- A hot segment's chunks of 8 MB or more are never merged. That saves a third write, at up to eight times the chunks.
