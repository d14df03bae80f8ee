# `gc status` omits deleted bytes in shared packs (open)

- **Found by** a model, on real processes.
- **Symptom.** After a deletion, the status shows nothing pending while packs still hold the segment's bytes.
- **Cause.** It counts marked chunks, and a pack is not marked while it holds another segment's bytes.
- **Tried.** No fix yet.
- **Test.** `CollectionTest.statusShowsADeletedSegmentWhoseBytesAreInASharedPack`, an expected failure.
