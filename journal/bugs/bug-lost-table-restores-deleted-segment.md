# The loss of a merged table chunk restores deleted segments

- **Closed** by [repair by proof](../decisions/repair-by-proof.md). A footer creates no segment: bytes without a row go to lost+found. An older row that survives the deletion returns as a suspended segment, since nothing stored can then tell the two cases apart. The rest of this entry describes the earlier repair.
- **Found by** an independent model tester of the repair, on real processes, beside [a regression with the same symptom](bug-repair-drops-restored-bytes.md).
- **Symptom.** A segment was deleted many checkpoints before the loss of a table chunk. `repair` returned it under `lost+found/` with all its bytes, and reported it as uncertain.
- **Likely cause,** not traced. A shared pack keeps the segment's bytes until its compaction. Once a merge has dropped the tombstone, only the pack's row shows that they are dead.
  Without that row, the repair takes every extent in the pack's footer for live.
- **Tried.** No fix. Dropping such extents would lose live segments whose rows were in the same chunk, so a fix needs a second record of each deletion.
- **Test.** None. A simulated case with two segments did not restore the deleted one, even after the loss of all table chunks. It may have had no shared pack.
