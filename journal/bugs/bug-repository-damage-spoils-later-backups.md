# A replaced chunk could be deleted again, and a damaged table or manifest ended a repository

- **Found by** a review of the documented limits.
- **Symptom:** a late duplicate of the DELETE of `backup verify --store` removed the new copy. After damage to a table chunk or manifest of the latest backup, every `backup create` exited with 7.
- **Cause:** stores have no overwrite, so a replacement deletes its key. A backup needed the previous one for its difference.
- **Fix:** a replacement first stores a spare copy, which readers and promotions fall back to. A backup that cannot read its base replaces its own damaged tables and scans all chunks, or without a manifest starts a generation.
- **Open:** damage in a data chunk still needs `backup verify --store`: only reading it again finds it. A DELETE that arrives after a promotion, and a corrupt last catalog, are not covered.
- **Also:** `restore --segment` refused every segment of a chunk with one damaged byte. It now reads the intact blocks (`segmentIsRestoredFromTheIntactBlocksOfADamagedChunk`).
- **Cost:** a replaced chunk is stored twice, and a prune makes one more GET for each batch of deletions.
- **Test:** `BackupTest.replacedChunkSurvivesALateDuplicateOfItsDelete`, `promotionRecreatesAReplacedChunkThatALateDeleteHasRemoved`, `backupSucceedsAfterTheLossOfMetadataOfTheLatestOne`.
