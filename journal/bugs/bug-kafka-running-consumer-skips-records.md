# A consumer that ran through a restore skipped records (narrowed)

- **Found by** a model's review of the fix for committed offsets after a repair or restore.
- **Symptom.** A consumer was at offset 10, and the cluster was restored to 5 records. Producers added 10 more before its next fetch. It continued at 10 without an error, and never got the new records 5 to 9.
- **Cause.** A running consumer keeps its position in its own memory. A Kafka client detects a truncation by leader epochs, which a node did not provide.
- **Fix.** [Leader epochs](../decisions/kafka-leader-epochs.md), with `OffsetForLeaderEpoch`.
  A model's review found that a partition that was empty in the backup got no later epoch. Its first append now also stores an origin for the segment's previous id.
- **Cost.** A consumer validates its position after each change of the leader, and when it starts from a committed offset: one linearizable read.
- **Second fix.** A partition that started again empty had epoch 0 again, so validating consumers skipped records too. A node now raises the topic's epoch before it creates a missing segment, and the first append to an empty partition of such a topic starts a later epoch.
- **Open, and why no node can fix it.** A consumer that has no epoch for its position never asks. On its new connection, its fetch at 10 has the same bytes as that of a consumer that has read the new records 5 to 9 and reconnects.
  The second must get record 10, so the first does. The only other answer, `OFFSET_OUT_OF_RANGE`, would make the second skip records with `auto.offset.reset=latest`. So a node must either reuse offsets or leave a gap.
- **Tried: a gap.** In a prototype, the first append after a restore continued at 2^40, above any offset that may be lost. One run of each build, with the case above:

  | Offsets | New records of 10 for kafka-python 2.3.0; kcat 1.7.1 | End minus start, for 15 records | Records of `kcat -o -12` |
  |---|---|---|---|
  | Reused | 5; 5 | 15 | 12 |
  | With a gap | 10; 10 | 1,099,511,627,786 | 10 |

  It ends the skipping, but breaks the guarantee that offsets have no gap, and gives every client wrong counts and lags for as long as the earlier records are kept. A small gap needs the number of lost records, which was lost with them. It was not kept.
- **A second case**, found by an independent model tester: librdkafka 2.14 validates its fetch position, and its seek to the returned offset discards the prefetched records. A consumer at 335 of 1,000 surviving records skipped about 660.
  `OffsetForLeaderEpoch` names neither the group nor the application's position, and the only lower answer, the partition's start, would make every validating consumer repeat the whole partition.
  The manual now says to stop those consumers. No test has this case, since the librdkafka that CI installs does not validate.
- **A third case**, found by another tester, and not attempted: a consumer at 70 in a later topic of the name continues at 70 in the recovered topic, of which its group had read 40. Both topics have epoch 0.
  The later topic would need an epoch of its own, which the recovered one ends at offset 0. `KafkaRestoreTest.runningConsumerOfALaterTopicSkipsNoRecordOfTheRecoveredOne` is an expected failure.
- **Tests.** `KafkaRestoreTest.runningConsumerSkipsNoRecordAfterARestore`, whose last assertion is an expected failure; `KafkaDamageTest.runningConsumerSkipsNoRecordOfAPartitionThatStartsAgainEmpty`; `PartitionEpochsTest`.
