# A group was full at 1,700 members

- **Found by** an independent model tester.
- **Symptom.** Member 1,701 of the protocol `consumer` got `GROUP_MAX_SIZE_REACHED`; the documented limit is 4,000.
- **Cause.** The estimate multiplied all bytes of its records by 24, also those of ids and hosts.
- **Fix.** It counts topics and partitions instead.
- **Cost.** None.
- **Test.** `GroupMemoryTest.groupHolds4000Members`.
