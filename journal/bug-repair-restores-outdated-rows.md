# `repair` undid a seal and a retention change without a report

Found by a model reviewer, and reproduced by an independent model tester of the recorded bugs.
After the loss of a table chunk and of a journal or epoch record, a segment was open again, and an old size limit truncated it.

**Cause.** Without the record, an absent chunk passed for the collected input of a merge, so its older rows counted as exact.

**Fix.** Journal slot 1 repeats the chunks with which its epoch begins. `LostPublications` infers from the surviving records whether a lost one published an absent chunk. The affected segments are then sealed, their policies cleared, and both reported. Lost suspect intervals clear the age limits.

**Remains.** [Some combinations of losses](bug-repair-hides-lost-table-chunk.md) are still not reported.

**Cost.** Slot 1 grows by the list of tables.

**Test.** `LostMetadataRepairTest`, and `RepairSimulationTest.reportsTheRowsOfATableChunkThatIsLostWithARecord`.
