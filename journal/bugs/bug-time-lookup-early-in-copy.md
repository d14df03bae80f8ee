# `FindOffset` was far too early in a copy

- **Found by** an independent model tester.
- **How it showed.** Lookups were early by most of the segment until its tables were merged.
- **Cause.** An import lowers the times in the keys of extents. The seek by time then stops at a tombstone, or at a row that a newer table has replaced.
- **Fix.** The result is read again by offset. If it is too early, a bisection by offset follows. This also corrects existing copies.
- **Test.** `SegmentImportTest.lookupByTimeIsExactBeforeTheReplacedRowsAreMerged`.
- **Cost.** One more seek for each lookup, normally in the same blocks.
