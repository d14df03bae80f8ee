# A deleted segment returns as a suspended one after the loss of a table chunk (open)

- **Symptom.** A segment's deletion is checkpointed, its log is collected, and the table chunk with the deletion is lost. After `repair`, the segment is listed again under its name and id, as suspended.
- **Cause.** An older chunk still has its row, and no surviving object records the deletion. [Repair by proof](../decisions/repair-by-proof.md#deleted-segments-and-lost-records) explains why a second record was not built.
- **Workaround.** `repair resolve --delete`. The segment accepts no mutation until then.
- **Test.** `LostMetadataRepairTest.lossOfTheTableChunksAfterADeletionDoesNotRestoreTheSegment`, an expected failure. It first requires that a returned segment is suspended.
- **Fixed in part.** If only the block with the deleted row is corrupt, the row of the name proves the deletion. The segment stays absent, and its remaining bytes go to lost+found
  (`lossOfTheBlockWithADeletionDoesNotRestoreTheSegment`). The loss of a whole chunk takes both rows, and leaves the objects of a live segment whose later row is lost.
