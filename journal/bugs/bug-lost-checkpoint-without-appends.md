# A lost last checkpoint of format 1 or 2 could undo a seal

**Found by** the model author of [the fix for checkpoints with appends](bug-lost-last-record-of-format-1.md).

**Symptom.** An owner of an earlier format checkpointed log chunks without an append, collected them, and crashed. If the store lost that last record, the successor
served without their operations, such as a seal, and reported nothing.

**Cause.** That owner collected a record's marks before it wrote the next record. Only an intended table chunk remained, as after an unfinished merge, and
the earlier fix looked only for bytes that the state lacks.

**Fix.** `IntentCheck` also reads the intended table chunks of such an epoch. No row of a merge or of an unpublished checkpoint is newer than a complete state.
A higher commit time or serial, or a later seal, deletion, truncation or retention version of a segment, therefore proves the loss. The container is then `DAMAGED`,
and `repair` salvages the chunk.

The removal of a writer alone can have the previous checkpoint's commit time. Its tombstone proves the loss if the state has the writer and no listed chunk has that tombstone, since a merge could only repeat it.

**Cost.** The first takeover after an upgrade reads the outputs of an unfinished merge, one at a time.

**Test.** `JournalLossTest.lostCheckpointWithoutAppendsOfAFormat1EpochUndoesNoSeal` and `lostCheckpointOfAFormat1EpochUndoesNoRemovalOfAWriter`.
