# Each byte of a slow segment is written more than four times

**Symptom.** A node with 200,000 segments, each with 128 bytes in 10 s, wrote 4.8 bytes for each appended one over its first hour. The target is 4.

**Cause.** A byte goes into the log (1.3), a pack (1), a merged pack (1) and its segment's chunk (1), and the tables add up to 1.1. The merge is what keeps
a segment's last hour within 30 GETs; see [inline extents](../decisions/inline-extents.md).

**Open.** One of the rewrites has to go. Merged packs could stay for a day, and be merged again only for the segments that are read, but that changes when packs are deleted and erased.

**Test.** `SlowSegmentCostTest.eachByteIsWrittenAtMostFourTimesThroughItsFirstCompaction` measures 4.2 without the tables and the journal.
