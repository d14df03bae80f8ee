# A paused owner outlives the repair of a retired bucket

- **Found by** the developers, with [the recovery of a lost chunk bucket](bug-lost-chunk-bucket.md).
- **Symptom.** An owner that resumed after the repair acknowledged appends in the retired bucket, unless PUTs were denied. It can also delete chunks that the repair uses.
- **Cause.** A repair cannot fence a retired bucket, and revokes nothing in the witness. The owner reads the bucket record only every 3 s.
- **Fix of the commits.** For 4 s after a pause, an owner whose journal is in an added bucket probes the next epoch's key, which has the repair's terminal record. It then marks no further chunk either.
  Those commits take one more round trip, and need that key's bucket. The test is `LostChunkBucketTest.pausedOwnerAcknowledgesNothingInARetiredBucketAfterTheRepair`.

## A DELETE that was sent

The owner has compacted and marked a chunk, the bucket had both the mark and the compaction's output, and the repair uses the input. No check of the owner can stop a DELETE that it has already sent.
On real processes, with DELETEs held in the emulator, 10 of 20 segments kept their bytes. The others were in lost+found, so `fsck` reported nothing.

| Option | Verdict |
|---|---|
| Copy every chunk without an exact row | Not built. After a lost journal that is the container's whole history, which is unavailable meanwhile and is stored twice until the release |
| **Copy those that compaction can replace: packs, and segment chunks below 2 MB** | Chosen. All 20 segments keep their bytes in the same run |

- **Fix.** In a store with a retired chunk bucket, such a chunk is copied unless an exact row references it, also for lost+found. The test is `LostChunkBucketTest.delayedDeletionRemovesNoChunkThatTheRepairUses`, with the mutant `lost-mark-ignored`.
- **Cost.** Up to an hour of the container's ingest and the small chunks of its slow segments are copied, in chunks of up to 8 MB. An adoption copies small ones again.
- **A mistake.** At first, a repeated `repair` added the originals of the copies to lost+found, and so rebuilt the container again. It now omits a chunk whose bytes have a listed, intact copy.
- **Still open.** A larger chunk is marked only after a truncation or deletion, or if its upload was abandoned. The repair can revive either kind, and the DELETE then leaves a missing chunk, which needs another repair.
  No live byte that had a referenced copy outside the lost bucket is affected. The expected failure is `delayedDeletionOfALargeTruncatedChunkDamagesNoRepairedSegment`.
