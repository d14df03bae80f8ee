# Retention split an append of a restored segment

- **Found by** a model that listed the documented limits.
- **How it showed.** A size limit truncated where the restore had divided bytes into appends of 16 MiB.
- **Cause.** Every end of an extent counted as the end of an append.
- **Fix.** The extent records that it ends within an append. Retention, compaction and later copies skip that sample.
- **After a repair.** An extent that a repair copied, or found without a row, lost the mark. A repair now marks each end that no row or log header shows as the end of an append.
  The end of a chunk without a row counts as one, unless it lies in the copied part of the segment, which the origin attribute or an open import shows. If those are lost too, the append can still be split:
  marking every such chunk would suspend the size limit of all ordinary segments after a loss of the tables. The test is `retentionSplitsNoAppendOfTheOriginalAfterARepair`.
- **Test.** `SegmentImportTest.retentionSplitsNoAppendOfTheOriginal`. `retentionSplitsNoAppendOfTheOriginalAfterTheLossOfAllRows` is an expected failure.
  A copy of format 8 has no mark and no origin either, so nothing stored tells its extents from appends.
- **Cost.** Such a copy exceeds its size limit by up to one source extent.
