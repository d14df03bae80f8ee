# Retention split an append of a restored segment

- **Found by** a model that listed the documented limits.
- **How it showed.** A size limit truncated where the restore had divided bytes into appends of 16 MiB.
- **Cause.** Every end of an extent counted as the end of an append.
- **Fix.** The extent records that it ends within an append. Retention, compaction and later copies skip that sample. An extent that a repair rebuilds loses the mark.
- **Test.** `SegmentImportTest.retentionSplitsNoAppendOfTheOriginal`.
- **Cost.** Such a copy exceeds its size limit by up to one source extent.
