# Large range deletions of attributes

**Problem.** A publication took about 2 s for each million deleted attributes, and [stalled its container](../bugs/bug-old-event-time-stalls-container.md).

Only the last option was built. The others were rejected by analysis.

| Option | Assessment |
|---|---|
| Range tombstones that merges apply | Removes all reads, but needs a version in every row, and changes the merges, lookups and repair of every table |
| Pending deletions with a version in each attribute | Puts need no read, but a scan cannot seek over the range, since a later put may be anywhere in it |
| Every range is pending, and later puts split it | With many small ranges, each checkpoint reads the pending ones of each segment, and marking, at 256 segments a publication, falls behind |
| **A checkpoint expands within a budget, and only the remainder is pending** | Small ranges behave as before, and containers without large ones have no such row |

## Details

- The budget is 4 MiB of rows and tombstones. One range takes at most a quarter, and each completed one adds 1 KiB. An exhausted budget defers the remaining ranges without a read.
- A second table lists the segments with pending deletions. Without it, every lookup of a segment would cross the tombstones of its former ranges.
- A repair copies no range. Surviving rows of different times could overlap, and a put would then split only one of them.

## Measurements

The [bug](../bugs/bug-old-event-time-stalls-container.md) has the runs on real processes. We first guessed that a bounded publication would suffice, and it did not.
In the simulator, with small tables, the slowest checkpoint took 1,077 round trips before marking yielded to long merges, and 14 after.

In the simulator, with 200,000 event times and a budget of 256 KiB, the checkpoint read 0.5 MB instead of 3.5 MB, and the next lookup nothing instead of 4.8 MB.

## Remains

Each put within a pending range adds a row, and a checkpoint that defers another range over those rows replaces them all. That work grows with the puts during the expansion.
