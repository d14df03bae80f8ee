# One damaged table block stops all mutations of a container (open)

- **Found by** the model developers, on real processes.
- **Symptom.** With the block of the container's counters corrupt, appends fail even for segments whose rows are intact and readable.
- **Cause.** An owner applies no command without the counters. Damage that blocks a merge has the same effect once checkpoints have accumulated.
- **Tried.** Applying commands without the counters. The test's append was acknowledged, and so were 8 more at intervals of 16 s. The next one failed as before,
  because every checkpoint reads the counters too. It is also unsafe: without the last commit time, a slow clock makes commit times decrease. It was discarded.
- **A fix needs** a second copy of all counters, including those of the garbage queue, which is a change of the format, and a merge that preserves a damaged block.
- **Test.** `DamagedTableTest.damagedBlockWithTheCountersFailsNoAppendWhoseRowsAreIntact`, an expected failure.
