# In a restored store, `repair` gave up the intact chunks of earlier histories

- **Found by** an independent model tester.
- **Symptom.** The original had been restored or repaired before its backup. In the restored store, one lost table chunk made `repair` report all bytes from before that event as lost.
- **Cause.** The repair proves a chunk's position from the first epoch record of each later history, and a backup has no epoch record.
- **Fix.** A restore copies the lineage from the backup's tables into its own first record (`AncestorLink`).

  | Option | Verdict |
  |---|---|
  | Put the epoch records in backups | Existing backups would keep the bug |
  | Read the lineage from the surviving tables during the repair | A small container has it in the lost chunk |
  | Derive the limits from the referenced extents | A promotion would scan all extents |
  | **Copy the history rows and fork lengths at the restore** | Chosen. It needs nothing new in a backup |

- **Precautions.** A log chunk of those histories stays unproved, since only their records tell it from a fenced owner's. An unproved entry of lost+found lowers its segment's limit.
  A segment without a fork length at a restore, such as one that was in its grace period then, has the limit 0.
- **Open.** A store that an earlier version restored lacks the list until it is restored again. `repair export` still yields those bytes. `lossOfTheTablesLosesNoChunkOfAHistoryBeforeARestoreOfFormat8` is an expected failure.
- **Tried for those stores.** A prototype read the links from the surviving tables during the repair. In a small simulated container it proved the oldest chunk after the loss of a chunk with only extents,
  but not after that of the largest chunk, or of all. It was not kept: a release may have removed the rows of unproved chunks that a promotion's pin still keeps, so the repair could serve discarded bytes.
- **Tests.** In `RestoredStoreRepairTest`: `lossOfTheTablesLosesNoChunkOfAHistoryBeforeTheRestoredOne` and `chunkThatAnEarlierRestoreDiscardedReplacesNoBytes`.
- **Cost.** A restore's first record grows by two varints for each fork row of the earlier histories. It is an addition of format 9.
