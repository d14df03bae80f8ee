# A lost last checkpoint of format 1 or 2 can undo a seal (open)

- **Found by** the model author of [the fix for checkpoints with appends](bug-lost-last-record-of-format-1.md).
- **Symptom.** An owner of an earlier format checkpoints log chunks without an append, collects them, and crashes. If the store loses that last record, the successor
  serves without their operations, such as a seal, and reports nothing.
- **Cause.** That owner collected a record's marks before it wrote the next record. Only an intended table chunk remains, as after an unfinished merge.
- **Tried.** Only that fix, which looks for bytes that the state lacks. Comparing the rows of the intended table was not built.
- **Test.** `JournalLossTest.lostCheckpointWithoutAppendsOfAFormat1EpochUndoesNoSeal`, an expected failure.
