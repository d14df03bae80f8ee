# Lost+found gave a discarded segment's bytes the name of another segment

- **Found by** an independent model tester, after the promotion of an older backup.
- **Cause.** The new history reuses the stored ids above the backup's counter, and the repair named each entry after the current segment with its id.
  For the same reason, that segment's truncation or deletion kept the other's bytes out of lost+found.
- **Fix.** Both need `Ancestry.sharesSegment`: the chunk's history is an ancestor, and had allocated the id before it ended.
- **Test.** `RestoredStoreRepairTest.bytesOfADiscardedSegmentDoNotGetTheNameOfALaterOne`.
- **Cost.** An entry from a history outside the lineage has no name, even if both histories had the segment.
