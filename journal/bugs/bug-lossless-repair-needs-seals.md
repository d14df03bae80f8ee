# After a lossless repair of the last checkpoint record, a container stayed closed

**Found by** an independent model tester of the repair's changes.

**Symptom.** The record of the last checkpoint was damaged, its log was collected, and no later record showed that. After `repair`, requests failed with
`the bucket is behind`. `repair --object` with that key opened the container, and sealed its segments although nothing was lost.

**Cause.** No surviving object said where the checkpoint ended, so the repair proved a lower end than the evidence had.

**Fix.** The record after a checkpoint begins with the same advance-log edit, which then has no effect. A log is collected only after that record, so
the loss of one record no longer hides the end. The repair itself is unchanged.

**Failed attempt.** Recording the end as unknown [hid real losses](bug-repair-hides-lost-log-tail.md), and was undone.

**Not built.** A table row with the log end would survive the loss of any number of records. Unlike the edit, it would not show that a lost record was a checkpoint
if its table chunk is lost too.

**Limit.** If the following record is lost too, or the epoch is from before format 4, the container still stays closed until `repair --object`.
That loss cannot be told from one of the log's last chunks. Format 5 [adds that table row](bug-repair-leaves-lost-tail-closed.md).

**Cost.** A few bytes in one journal record for each checkpoint.

**Test.** `LostTailTest.repairOfTheLastCheckpointRecordSatisfiesTheEvidence`. It selected its records by their edits, and now skips the repetition, so that it
corrupts the same two records as before. `offsetsOfLogChunksThatAreLostWithTheLastCheckpointRecordAreNotReused` runs with and without the third.
