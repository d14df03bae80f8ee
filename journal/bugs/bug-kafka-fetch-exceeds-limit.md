# A fetch exceeded its size limit

- **Found by** an independent model tester.
- **Symptom.** A fetch with a limit of 16 MiB returned 30 MB.
- **Cause.** The other partitions got their limits before the first had exceeded its own.
- **Fix.** Partitions that no longer fit are left out after the reads.
- **Cost.** Their bytes are read again by the next fetch.
- **Test.** `KafkaLimitsTest.fetchOmitsThePartitionsThatDoNotFitAfterAnOversizedBatch`.
