# One damaged table block stops all mutations of a container (open)

- **Found by** the model developers, on real processes.
- **Symptom.** With the block of the container's counters corrupt, appends fail even for segments whose rows are intact and readable.
- **Cause.** An owner applies no command without the counters. Damage that blocks a merge has the same effect once checkpoints have accumulated.
- **Tried.** No fix yet.
- **Test.** `DamagedTableTest.damagedBlockWithTheCountersFailsNoAppendWhoseRowsAreIntact`, an expected failure.
