# `repair` gave up log chunks that were intact in a retired bucket

- **Found by** an independent model tester, on real processes.
- **Symptom.** An added chunk bucket lost only its identity while the node ran. After `bucket retire --lost`, `repair` declared acknowledged appends lost in 5 of 8 containers, although the bucket still had their log chunks.
- **Cause.** The owner could no longer read its inherited log, checkpointed it as damaged extents, and renewed its epoch again. The repair read a retired bucket's log chunks only for the latest epoch and its inherited log.
- **Fix.** It also reads each log chunk that an extent row references. The row proves the commit, so a fenced owner's chunks stay excluded.
- **Test.** `LostChunkBucketTest.repairCopiesTheLogChunkOfADamagedExtentOutOfARetiredBucket`.
- **Not investigated.** The tester also saw that the owner drops the log in its memory when it leaves the failing bucket. Had the bucket lost everything, that copy could have saved these appends.
