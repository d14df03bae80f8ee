# A repair of the next epoch record leaked the previous journal

**Found by** an independent model tester of `repair`.

**Symptom.** After `repair --object` with the next epoch record, `fsck` exited with 7 for leaked journal records until an audit.

**Cause.** The lost record would have marked them, and the repair only kept the seals.

**Fix.** The repair discards the intact records below those seals, except slot 1.

**Sibling.** With three log buckets, the repair kept a majority of the copies of the log's seal, and leaked the third. It now marks that copy.

**Tests.** `LostTailTest.repairOfTheNextEpochRecordLeaksNoJournalRecord` and `repairOfTheNextEpochRecordLeaksNoCopyOfALogSeal`.
