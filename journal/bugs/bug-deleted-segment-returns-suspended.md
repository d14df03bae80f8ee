# A deleted segment returns as a suspended one after the loss of a table chunk (open)

- **Symptom.** A segment's deletion is checkpointed, its log is collected, and the table chunk with the deletion is lost. After `repair`, the segment is listed again under its name and id, as suspended.
- **Cause.** An older chunk still has its row, and no surviving object records the deletion. [Repair by proof](../decisions/repair-by-proof.md#deleted-segments-and-lost-records) explains why a second record was not built.
- **Workaround.** `repair resolve --delete`. The segment accepts no mutation until then.
- **Test.** `LostMetadataRepairTest.lossOfTheTableChunksAfterADeletionDoesNotRestoreTheSegment`, an expected failure. It first requires that a returned segment is suspended.
- **Fixed in part.** If only the block with the deleted row is corrupt, the row of the name proves the deletion. The segment stays absent, and its remaining bytes go to lost+found
  (`lossOfTheBlockWithADeletionDoesNotRestoreTheSegment`). The loss of a whole chunk takes both rows, and leaves the objects of a live segment whose later row is lost.

## Prototypes

Both keep the segment absent, and neither was kept. Each figure is one simulated run.

| Prototype | Result |
|---|---|
| The repair moves each segment whose latest row may be lost to lost+found | The test passes, but live segments disappear too. Seven of the class's other tests fail, such as those of seals and writers |
| Each deletion is followed by the erasure's rewrite of the tables, so that no older row survives | Among 2,000 segments, one deletion writes 247 kB of tables instead of 1 kB. The loss of those chunks then takes the names of the other segments, which it had left intact |
