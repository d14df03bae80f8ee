# A paused owner outlives the repair of a retired bucket

- **Found by** the developers, with [the recovery of a lost chunk bucket](bug-lost-chunk-bucket.md).
- **Symptom.** An owner that resumed after the repair acknowledged appends in the retired bucket, unless PUTs were denied. It can also delete chunks that the repair uses.
- **Cause.** A repair cannot fence a retired bucket, and revokes nothing in the witness. The owner reads the bucket record only every 3 s.
- **Fix of the commits.** For 4 s after a pause, an owner whose journal is in an added bucket probes the next epoch's key, which has the repair's terminal record. It then marks no further chunk either.
  Those commits take one more round trip, and need that key's bucket. The test is `LostChunkBucketTest.pausedOwnerAcknowledgesNothingInARetiredBucketAfterTheRepair`.
- **Still open.** The owner has marked a chunk, the mark is lost with the journal, and the repair uses the chunk. No check of the owner can stop a DELETE that it has already sent.
  The repair would have to copy every chunk of the container to new keys, which was not built. `fsck` and reads report the loss.
  The expected failure is `LostChunkBucketTest.delayedDeletionRemovesNoChunkThatTheRepairUses`.
