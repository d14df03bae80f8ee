# `repair` deleted a segment that the live log had created

- **Found by** the repair simulation, at seed 1, after other changes had shifted its history.
- **Symptom.** After the loss of an older table chunk, a segment whose whole history was in the intact log was gone. The report only said that segments might be missing.
- **Cause.** An unpublished checkpoint supplied the segment's row, but the published tables did not bind its name yet. `SurvivingRows` took that for proof of a
  deletion, and the replay of the log never lowers a state. A crash during a checkpoint leaves such a chunk.
- **Fix.** An unbound name counts as a deletion only until the live log has an operation of the segment.
- **Cost.** None.
- **Tests.** `LostMetadataRepairTest.segmentOfTheLiveLogIsNotTakenForDeletedBecauseTheTablesLackItsName`, and `RepairSimulationTest`.
