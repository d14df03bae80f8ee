# The lag metric counted removed records

- **Found by** an independent model tester.
- **Symptom.** The lag of an empty partition was 990.
- **Cause.** It ignored the partition's start.
- **Fix.** The monitor reads the base offset of the first retained batch, once for each start position.
- **Cost.** One read of 8 bytes for a partition after each truncation.
- **Test.** `GroupSimulationTest.lagExcludesRemovedRecords`.
