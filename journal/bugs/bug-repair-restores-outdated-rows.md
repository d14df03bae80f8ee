# `repair` undid a seal and a retention change without a report

Found by a model reviewer, and reproduced by an independent model tester of the recorded bugs.
After the loss of a table chunk and of a journal or epoch record, a segment was open again, and an old size limit truncated it.

**Cause.** Without the record, an absent chunk passed for the collected input of a merge, so its older rows counted as exact.

**Fix.** Journal slot 1 repeats the chunks with which its epoch begins. `LostPublications` infers from the surviving records whether a lost one published an absent chunk. The affected segments are then sealed, their policies cleared, and both reported. Lost suspect intervals clear the age limits.

**Later cases with one record.**

| Case | Cause | Fix |
|---|---|---|
| A merge was unpublished at the lost record (1 of 240 simulated samples) | Its stored output accounted for the absent input of any possible merge | Only the most urgent merge counts, and only if the stored outputs lie within the key range of its inputs |
| The owner had collected the whole log, and not yet recorded that | Nothing showed that the lost record was a checkpoint | From format 4, [the next record repeats it](bug-lossless-repair-needs-seals.md) |
| The latest epoch's record is from before format 4, and no snapshot follows | Nothing lists the epoch's tables | All segments are reported and sealed, even if no chunk is lost |

**Remains.** [Losses with several records](bug-repair-hides-lost-table-chunk.md) are still not reported.

**Cost.** Slot 1 grows by the list of tables.

**Test.** `LostMetadataRepairTest`, and `RepairSimulationTest.reportsTheRowsOfATableChunkThatIsLostWithARecord` and
`reportsATableChunkThatIsLostWithTheLastRecordDuringAMerge`.
