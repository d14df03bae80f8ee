# `repair` suspends intact segments after the loss of journal records (fixed in part)

- **Found by** a model that listed the documented limits.
- **Symptom.** Two consecutive journal records were lost, and every table chunk, pack and live log chunk survived. `repair` lost no byte, but suspended every segment of the container.
- **Cause.** A delta repeated only its predecessor, so no record proved the list of table chunks.
- **Fix.** From format 11, each delta also lists the live tables and log. The last surviving record thus proves the version, however many earlier ones are lost.
  Repeating more predecessors would only have moved the limit. Intents and marks are not repeated: exact rows reference no marked chunk, and the rules for inexact rows never relied on lost marks.
- **Cost.** About 50 bytes in each record for each live table chunk, or 15 KB at 58 million extents. No further request.
- **Open.** If the lost records are the last ones, the store cannot show how many there were. They may have published a checkpoint whose table chunk is lost too, and the objects are the same
  whether or not that had a seal or a truncation (`LostTailTest.repairWithoutAReportedKeySuspendsIfTheTableChunkOfALostJournalTailIsLostToo`). `repair resolve --reopen --all` ends the suspension.
- **Tests.** `LostMetadataRepairTest.lossOfConsecutiveJournalRecordsSuspendsNoIntactSegment`. `LostTailTest.repairWithoutAReportedKeyUsesTheCheckpointsOfAShortLostJournalTail` is an expected failure.
