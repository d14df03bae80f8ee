# A group skipped records after it had committed a position from before a restore

- **Found by** an independent model tester.
- **Symptom.** A librdkafka consumer had read to 25, and the backup ended at 10. It validated its position, but still committed 25 to the restored cluster. After its restart, it missed the new records 10 to 24.
- **Cause.** A commit got the partition's current lineage, unless it repeated a stored offset with a lineage. A restore of the cluster changes the topic's id, so the commit inherited none.
- **Fix.** If a partition has been restored or repaired, an offset beyond its end, or beyond the end of the offset's leader epoch, gets a lineage that diverges there.
- **Rejected.** Trusting the epoch of every client. One that commits a constant 0 would return to the restore's offset at each start, for good. So only those of the Java client and librdkafka count.
- **Limit.** A stale position without an epoch is accepted once the partition has grown beyond it.
- **Test.** `GroupSimulationTest.positionAmongLostRecordsIsLoweredIfItIsCommittedAfterTheRestore`.

**A gap in the fix.** An independent model tester restored a backup that lacked the topic, and created it again. The partition had no trace of lost records, so a stale commit was stored unchanged.
A commit with a leader epoch is now also lowered if its topic may have had a predecessor. One without an epoch is not, since operators set offsets before the records arrive.
The test is `GroupSimulationTest.consumersOffsetInAnEarlierTopicOfTheNameIsLowered`.
