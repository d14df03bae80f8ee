# A lost table chunk can stop all mutations of a container (open)

- **Found by** the model developers. It is what remains of [the damaged block](bug-damaged-block-stops-mutations.md).
- **Symptom.** If a table chunk is absent or unreadable, or has more damage than its parity corrects, appends can fail even for segments whose rows are intact.
  Chunks of format 10 or earlier have no parity until a merge replaces them.
- **Cause.** Every command needs the counters, and a checkpoint or a merge of level 0 that needs the chunk holds back all later checkpoints.
- **Tried.** See the entry above. A chunk of level 0 spans nearly all keys, so after its loss no row that a later chunk lacks is known to be current.
  Only a second object with the same rows would help, at one more PUT for each checkpoint.
- **Test.** `DamagedTableTest.uncorrectableBlockWithTheCountersFailsNoAppendWhoseRowsAreIntact`, an expected failure.
