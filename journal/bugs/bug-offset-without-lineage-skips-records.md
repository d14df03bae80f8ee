# An offset from version 0.3 skipped the records of a replaced partition (narrowed)

- **Found by** an independent model tester, on real processes.
- **Symptom:** a group had committed offset 50 before an upgrade. Its partition was erased and started again empty, and the group read only 50 of 100 new records.
- **Cause:** such an offset has no lineage, and neither the topic's id nor the new segment shows the replacement.
- **Rejected:** comparing every such offset by time. It would lower an offset that was committed ahead of its records, or under a skewed clock, in a plain upgrade.
- **Fix:** the coordinator's periodic check stores the lineage of each offset that lacks one and shows no sign of a restore or repair.
- **Open:** a replacement before that check, which runs every 15 s. `KafkaUpgradedOffsetTest` shows it.
- **Cost:** one append for each topic of such a group.
- **Test:** `GroupSimulationTest.monitorAddsTheLineageThatRevealsAReplacedPartition`.
