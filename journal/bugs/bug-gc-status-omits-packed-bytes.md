# `gc status` omitted deleted bytes in shared packs 

- **Found by** a model, on real processes.
- **Symptom.** After a deletion, the status showed nothing pending while packs still held the segment's bytes.
- **Cause.** It counted marked chunks, and a pack is not marked while it holds another segment's bytes.
- **Fix.** The status has the difference between each pack's size and the size that its live extents need. It includes compacted extents, whose segment
  may be deleted later. It is a separate figure, because scripts wait for the others to reach zero, and this one can take an hour.
- **Cost.** One more scan of the pack rows after each sweep that marked something.
- **Second finding.** An independent model tester found that a partly truncated extent counted as live in full. Bytes in the log were missing too, and each figure was that of its job's latest pass.
- **Second fix.** `gc status` asks each owner for all stages in one snapshot (`UsageQueries.measureRemovedBytes`). It costs a scan of the segment rows, and a lookup for each truncated segment, so it is not part of the periodic status.
- **Tests.** `CollectionTest.statusShowsADeletedSegmentWhoseBytesAreInASharedPack`, `statusShowsTheTruncatedPartOfAPackedExtent` and `statusCountsDeletedBytesUntilNoObjectHoldsThem`.
