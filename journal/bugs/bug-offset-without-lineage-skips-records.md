# An offset from version 0.3 skipped the records of a replaced partition

- **Found by** an independent model tester, on real processes.
- **Symptom:** a group had committed offset 50 before an upgrade. Its partition was erased and started again empty, and the group read only 50 of 100 new records.
- **Cause:** such an offset has no lineage, and neither the topic's id nor the new segment shows the replacement.
- **Rejected:** comparing every such offset by time. It would lower an offset that was committed ahead of its records, or under a skewed clock, in a plain upgrade.
- **Fix:** the coordinator's periodic check stores the lineage of each offset that lacks one and shows no sign of a restore or repair.
- **Second fix,** for a replacement before that check: an offset without a lineage counts as 0 if it precedes the partition's first record. Of the rejected comparison, that keeps only the case that shows an empty successor.
- **Cost:** one append for each topic of such a group. A group repeats records once if its last commit before the upgrade was ahead of all records, or came within the clocks' error of the first one.
- **Test:** `GroupSimulationTest.monitorAddsTheLineageThatRevealsAReplacedPartition`, `KafkaUpgradedOffsetTest`.
