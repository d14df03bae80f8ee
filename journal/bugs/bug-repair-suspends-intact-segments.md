# `repair` suspends intact segments after the loss of consecutive journal records (open)

- **Symptom.** Two consecutive journal records are lost, and every table chunk, pack and live log chunk survives. `repair` loses no byte, but suspends every segment of the container.
- **Cause.** A delta repeats only its predecessor, so no record proves the list of table chunks. [Repair by proof](../decisions/repair-by-proof.md#deleted-segments-and-lost-records) then trusts no row, and explains why a further proof was not built.
- **Workaround.** `repair resolve --reopen --all`, which gives the segments new ids.
- **Test.** `LostMetadataRepairTest.lossOfConsecutiveJournalRecordsSuspendsNoIntactSegment`, an expected failure. It first requires that no range is lost.
