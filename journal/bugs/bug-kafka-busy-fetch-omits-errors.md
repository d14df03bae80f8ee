# A busy fetch never got OFFSET_OUT_OF_RANGE

- **Found by** an independent model tester.
- **Symptom.** A consumer of two topics skipped 100 of 150 records of the one that was created again.
- **Cause.** A fetch with records for one partition did not wait for the proof that another offset is beyond the end, and the next fetch started a new proof. The failure of a slow load was dropped in the same way.
- **Fix.** A fetch waits up to 1 s for a proof that it has started. `PendingLoads` passes unfinished loads to the next fetch of the connection, which reports their errors.
- **Cost.** The first fetch with an offset beyond the known end can delay its other partitions by 1 s.
- **Test.** `KafkaAnswersTest.fetchWithRecordsReportsAnOffsetOutOfRangeInAnotherPartition`.
