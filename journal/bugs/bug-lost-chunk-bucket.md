# The loss of an added chunk bucket had no recovery

- **Found by** an independent model tester of the operator's tools.
- **Symptom:** containers with a journal or table in it stayed unavailable, with their intact history, and `repair` refused to start.
- **Cause:** `repair` needs every active bucket, and only a log bucket could be retired.
- **Fix:** `bucket retire --lost` accepts an unusable chunk bucket. A latest epoch whose journal is in a retired bucket counts as damaged, and `repair` treats it as
  any number of lost records. Giving the emptied bucket its identity again was rejected: without its seals and fences, a paused owner could commit there.
- **Cost:** `repair` seals every segment of such a container. The operator must deny PUTs to the bucket, and kill paused nodes, whose marks are lost with the journal.
  A later fix [keeps the chunks that such a bucket still has](bug-chunk-bucket-without-identity.md).
- **Tests:** `LostChunkBucketTest`, `BucketEditorTest.chunkBucketIsRetiredAsLostOnlyIfItIsUnusable`, `model/lost_chunk_bucket.pml`, and the mutants
  `lost-journal-bucket-is-empty` and `lost-journal-unreported`. The random simulations retire no chunk bucket.
