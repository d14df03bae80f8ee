# A chunk bucket that had lost only its identity had to be restored or given up whole

- **Found by** the model that added [the recovery from a lost chunk bucket](bug-lost-chunk-bucket.md).
- **Symptom:** an added chunk bucket without its identity counts as unreachable. Without a backup, only `bucket retire --lost` and `repair` made its containers serve again,
  and its intact chunks and tables were then lost.
- **Cause:** a retired bucket reported every object as absent, also to `repair`.
- **Fix:** a rebuild reads and lists the table, pack, segment and log chunks that a retired chunk bucket still has, and copies all that it uses. The check still reports them
  as missing, which starts the rebuild. Seals, fences and journals stay absent, so the end of such a log counts as lost, as before. Of earlier epochs, only the log ranges in
  the latest epoch record are read: any other chunk may follow a lost seal. A copy of the store does not read the bucket of its original, whose keys may have other bytes.
- **Rejected:** a new identity, since the bucket may have lost seals and fences too, and a paused owner could commit there. Nodes that keep reading a retired bucket, since
  nothing could verify, relocate or collect it.
- **Cost:** the repair copies the bucket's live bytes, and still seals the segments of a container whose journal was there. It fails if the bucket stops answering meanwhile.
- **Tests:** `LostChunkBucketTest.repairCopiesEveryAcknowledgedByteOutOfARetiredBucket` and its neighbours, `BucketOwnershipTest.copyDoesNotReadTheRetiredBucketOfTheOriginal`,
  `model/lost_chunk_bucket.pml`, and the mutant `retired-chunks-ignored`. The tests had given `repair` the simulated store directly, which ignored the retirement. It now gets the routed one, as in the command.
