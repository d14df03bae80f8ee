# `repair` can miss a table chunk that is lost together with journal records (open)

- **Found by** the model author of [the fix for one lost record](bug-repair-restores-outdated-rows.md), and by the repair simulation.
- **Symptom.** A seal, a retention change or a writer's sequence is undone without a report. No byte is lost.
- **Cause.** An absent chunk passes for a collected one unless the surviving records prove otherwise. They cannot with several lost records, or a lost
  epoch record from before format 4. With one lost record and three format and three log buckets, 1 of 240 samples also lost a writer's sequence. In the traced
  one, a merge had an intent pending at the lost last record. Probably `LostPublications` took the absent chunk for the collected input of that merge.
- **Tried.** Only the inference for one record. Reporting every absence would seal all segments after the loss of records that costs nothing.
- **Test.** `LostMetadataRepairTest.lossOfATableChunkWithSeveralRecordsUndoesNoRetentionChangeWithoutAReport`, an expected failure. The case with one record has no test.
