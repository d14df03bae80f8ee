# After a short lost journal tail, `repair` dropped segments and marked their only chunk

- **Found by** an independent model tester of the repair.
- **Symptom.** The store lost the last 6 journal records, with a compaction and a table merge. `repair` without `--object` dropped every segment, and the collector deleted the compaction's output.
- **Cause.** The journal passed for intact, so the output counted as an unpublished intent, which shows neither a segment nor its start.
- **Fix.** If a row of its range may be lost, a stored chunk whose intent is pending or marked in the journal counts as live, and is copied. The segments are sealed, and can lose their names.
- **Cost.** A truncation or deletion whose row is lost can be undone while such a chunk is stored. The segment is reported as uncertain.
- **Test.** `LostTailTest.repairKeepsTheBytesOfACompactionWhosePublicationAndTablesAreLost`.
