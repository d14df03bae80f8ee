# `gc status` omitted deleted bytes in shared packs (partly open)

- **Found by** a model, on real processes.
- **Symptom.** After a deletion, the status showed nothing pending while packs still held the segment's bytes.
- **Cause.** It counted marked chunks, and a pack is not marked while it holds another segment's bytes.
- **Fix.** The status has the difference between each pack's size and the size that its live extents need. It includes compacted extents, whose segment
  may be deleted later. It is a separate figure, because scripts wait for the others to reach zero, and this one can take an hour.
- **Cost.** One more scan of the pack rows after each sweep that marked something.
- **Still open; no fix tried.** An independent model tester found that a partly truncated extent counts as live in full. The scan would need each segment's start offset.
- **Tests.** `CollectionTest.statusShowsADeletedSegmentWhoseBytesAreInASharedPack`, and the expected failure `statusShowsTheTruncatedPartOfAPackedExtent`.
