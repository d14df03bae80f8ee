# A recovered topic lost the offsets of a group that had kept running

- **Found by** an independent model tester, without a fault.
- **Symptom.** A topic was deleted by mistake. A producer created it again, and the group committed to that one. After the recovery of the first topic, the group had no offset, and skipped its 60 unread records.
- **Cause.** A group has one record for each topic name and partition, so the later topic's offset replaced the deleted one's.
- **Fix.** An offset keeps those that it has replaced in a tagged field, for 7 days after their commits. `OffsetFetch`, the lag and the next commit select the one of the current topic.
  The monitor removes a record only once all of its offsets are obsolete.
- **Rejected.** A record under a key of its own would be an offset of a topic that does not exist to Kafka's state machine, and to every listing.
- **Cost.** Format 12. Each replaced offset adds about 60 bytes to a commit, and a record keeps the latest eight.
- **A regression**, found by a second tester: after two re-creations, the replaced offsets made a group of 20,000 exceed its heap limit. A group above half of its limit now keeps none (`replacedOffsetsDoNotMakeAGroupExceedItsSizeLimit`).
- **Open.** [A consumer that keeps running](bug-kafka-running-consumer-skips-records.md) through the recovery commits its position in the later topic.
- **Tests.** `KafkaRestoreTest.recoveredTopicHasItsOffsetsAfterCommitsToALaterTopicOfItsName`, `GroupSimulationTest.offsetOfARecoveredTopicOutlastsThatOfItsDeletedSuccessor`, `CommittedOffsetTest`.
