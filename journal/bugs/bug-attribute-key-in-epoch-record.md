# An erased attribute's key stays in a permanent record

- **Found by** an independent model tester, on real processes.
- **Symptom.** After an erasure, an epoch record held the namespace and index of an attribute as the bound of a table chunk.
- **Cause.** Bounds were widened only in the names table.
- **Fix.** From format 9 they are also widened to the segment id in both attribute tables. Chunks that share a segment's attributes are one merge unit, also those of older formats, since a widened output would overlap its neighbor. Most splits would fall among some segment's attributes, and chain a level into one unit, so a chunk takes up to a quarter more to end between two segments. Existing epoch records cannot be changed.
- **Test.** `ErasureTest.erasureLeavesNoAttributeKey`, `TableModelTest.readsMatchModelIfAttributesFillSeveralChunks` and `attributesOfSmallSegmentsAreNotOneMergeUnit`.
- **Cost.** Not measured. The attributes of a segment that has several chunks of them are merged as a whole, like the names, and a cold lookup in them searches several indexes. The first merge of a level of format 8 may take all its attributes.
- **Open for older data.** An epoch record is a fence: if it were deleted or replaced, a paused node could claim its epoch again, and the store's objects are never overwritten. A journal keeps the same bound until it is collected.
  Only a move to a new store removes the key. `ErasureTest.erasureLeavesNoAttributeKeyThatFormat8Stored` is an expected failure, on a store that format 8 wrote.
