# A chunk bucket that has lost only its identity must be restored or given up whole (open)

- **Found by** the model that added [the recovery from a lost chunk bucket](bug-lost-chunk-bucket.md). Reproduced in a simulated test.
- **Symptom:** an added chunk bucket without its identity counts as unreachable. Without a backup, only `bucket retire --lost` and `repair` make its containers serve again,
  and its intact chunks and tables are then unreadable.
- **Cause:** no command creates the identity again, and a retired bucket reports every object as absent, also to `repair`.
- **Fix:** none was tried. A new identity alone is unsafe: the bucket may have lost seals and fences too, so a paused owner could commit there.
- **Test:** `LostChunkBucketTest.repairKeepsTheIntactChunksOfABucketThatLostOnlyItsIdentity` is an expected failure. Its assertion holds without the loss and the retirement.
