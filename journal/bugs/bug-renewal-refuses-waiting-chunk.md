# Each renewal refused an append that waited for a checkpoint

**Found by** a reviewer's run of the container simulation (`TakeoverIsBounded`, 1 of 1,027 seeds with three log buckets).

**Cause.** A batch above `maxLiveLogBytes` needs an empty live log. Its checkpoint took 30 journal records, the epoch was renewed after
41, and the renewal refused the batch. Each retry reopened its writers, which refilled the log. A server's limits, 2 GiB and 4,000
records, are not settings and exclude this.

**Fix.** While the open chunk waits for a checkpoint, a lower `journalRecordsPerEpoch` does not apply, as for an inherited log.

**Test.** `LifecycleTest.renewalDoesNotRefuseAppendThatWaitsForCheckpoint`.
