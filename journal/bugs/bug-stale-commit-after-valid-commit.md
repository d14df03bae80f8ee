# A stale commit was not lowered if a valid one preceded it

- **Found by** an independent model tester, as a gap in [the fix of stale commits](bug-kafka-stale-commit-skips-records.md).
- **Symptom.** A restore kept 100 of 300 records. A librdkafka consumer was at 20, and went on committing the records that it had fetched, up to 251. After its restart, it skipped 151 new records.
- **Cause.** The first commit got the restored partition's lineage, and every later one inherited it. A commit whose lineage names the current segment is not compared with the partition's end.
- **Fix.** The first commit beyond the fork, and one with an earlier leader epoch than its predecessor, is stored as a position among the lost records. The existing confirmation then corrects that before the response.
- **Rejected.** Reading the end for every commit to a restored partition costs a lookup each second for good, and misses the last commit of a second. Only confirming that commit would miss it whenever the leader does not answer.
- **Two faults of that fix**, found by a second tester. If the leader was paused during the confirmation, a valid commit of 5,100 was acknowledged, and then returned as 100. Such a commit now fails with a retriable error.
  And the confirmation of offset 96 gave its lineage to 105, which `commitAsync` had stored meanwhile. It now compares the current offset.
- **A third fault**, found by a third tester: that current offset could be newer than the end with which it was compared, so 7 of 16 groups got 1 for a valid 1,007. The end is now read again for such an offset (`laterOffsetBeyondAnEarlierEndIsConfirmedAgain`).
- **Cost.** The first commit beyond a fork needs the partition's leader.
- **Limit.** A partition that the restore has left empty has no fork in its lineage until its first append. A consumer that commits 0 in that time, and then a lost position, is not covered.
- **Tests.** In `GroupSimulationTest`: `positionAmongLostRecordsIsLoweredAfterAValidCommit`, `confirmationOfAValidOffsetDoesNotCoverALaterOneAmongLostRecords` and `commitBeyondTheForkAndItsRepetitionFailWithoutAConfirmation`.
