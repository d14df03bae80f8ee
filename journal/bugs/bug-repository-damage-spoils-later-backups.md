# A replaced chunk could be deleted again, and a damaged table or manifest ended a repository

- **Found by** a review of the documented limits.
- **Symptom:** a late duplicate of the DELETE of `backup verify --store` removed the new copy. After damage to a table chunk or manifest of the latest backup, every `backup create` exited with 7.
- **Cause:** stores have no overwrite, so a replacement deletes its key. A backup needed the previous one for its difference.
- **Fix:** a replacement first stores a spare copy, which readers and promotions fall back to. A backup that cannot read its base replaces its own damaged tables and scans all chunks, or without a manifest starts a generation.
- **Damage in a data chunk** shows only if it is read again. Each backup now reads a sample from a random position, and replaces what is damaged. A repository within the budget is checked whole.
  A rotation would need a stored cursor, and would only halve the average delay. Reading everything takes as long as a full backup.
- **A DELETE that arrives after a promotion** removed a chunk of the cluster, whose nodes read no spare copy. A promotion that needs a replaced chunk now copies the backup into an unused directory, and so takes as long as a restore.
- **Open:** damage outside the sample (`backupReplacesADamagedChunkOutsideItsRecheckSample` is expected to fail). A corrupt last catalog is [fixed](bug-damaged-catalog-ends-repository.md).
  No backup can find it without reading every shared byte: two repositories that differ only in one unread byte answer all its requests alike, since a listing's size and ETag date from the upload.
  Parity in the repository would correct a flipped bit but not a lost object, and a promotion needs the chunks unchanged. A second copy is a second repository. `--recheck` with the repository's size reads everything.
- **Tests of those:** `BackupTest.backupReplacesASharedChunkThatIsDamagedInTheRepository`, `sharedChunkThatIsDamagedInBothStoresCountsAsDamagedUntilTheSourceHasIt`, `promotedClusterSurvivesALateDuplicateOfTheDeleteOfAReplacement`.
- **Also:** `restore --segment` refused every segment of a chunk with one damaged byte. It now reads the intact blocks (`segmentIsRestoredFromTheIntactBlocksOfADamagedChunk`).
- **Cost:** a replaced chunk is stored twice, and a prune makes one more GET for each batch of deletions.
- **Test:** `BackupTest.replacedChunkSurvivesALateDuplicateOfItsDelete`, `promotionRecreatesAReplacedChunkThatALateDeleteHasRemoved`, `backupSucceedsAfterTheLossOfMetadataOfTheLatestOne`.
