# One damaged table block stopped all mutations of a container

- **Found by** the model developers, on real processes.
- **Symptom.** With the block of the container's counters corrupt, appends failed even for segments whose rows were intact and readable.
  Damage that blocked a merge or a publication had the same effect once checkpoints had accumulated.
- **Cause.** Every command needs the counters, and checkpoints are serial: one that needs a damaged row holds back all later ones.
  A chunk of up to eight blocks was also verified as a whole, so one of them failed the readers of all.
- **Failed attempt.** Applying commands without the counters. The test's append was acknowledged, and so were 8 more at intervals of 16 s. The next one failed as before,
  because every checkpoint reads the counters too. It is also unsafe: without the last commit time, a slow clock makes commit times decrease.
- **Rejected.** A second copy of the counters, with merges that bypass the damaged chunk. An owner caches the blocks that it writes, so damage usually shows after a takeover.
  The inherited log then has appends to the segments of the damaged block, and their checkpoint needs those rows.
- **Fix.** From format 11, each table chunk has a parity stripe and a second copy of its index (`ChunkParity`). A read restores the block, so no request fails, and the next merge
  replaces the chunk. `repair` uses the parity too, and `fsck` reports damage to any byte. Blocks of a small chunk fail separately.
- **Cost.** Up to 32 KiB for each chunk: 0.4% of a merge's output, and 100% of a checkpoint's chunk of one block.
  A stripe of two blocks made the tables of `PackMergeTest` exceed its appended bytes (46.1 MB against 44.8). A corrected read fetches the whole chunk.
- **Also found.** A publication that waited for a chunk kept the result of its first listing, so a later loss of that chunk stayed retryable. Each refusal now uses a current listing.
- **Not covered.** [Larger damage, and chunks of earlier formats](bug-lost-table-chunk-stops-mutations.md).
- **Tests.** `DamagedTableTest.damagedBlockWithTheCountersFailsNoAppendWhoseRowsAreIntact` and `damagedByteStopsNoMutationAndIsReplaced`, and `TableCorruptionTest`.
  The tests of lost rows now damage the parity too (`TableFixture.corruptBeyondParity`).
