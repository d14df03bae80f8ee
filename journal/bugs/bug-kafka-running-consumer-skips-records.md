# A consumer that runs through a restore skips records

Open.

- **Found by** review of the fix for committed offsets after a repair or restore.
- **Symptom.** A consumer is at offset 10, and the cluster is restored to 5 records. Producers add 10 more before its next fetch. It continues at 10 without an error, and never gets the new records 5 to 9. By the code, a repair that shortens a partition has the same effect.
- **Cause.** A node lowers committed offsets, but a running consumer keeps its position in its own memory. A Kafka client detects a truncation by leader epochs, which a node does not provide.
- **Workaround.** Restart the consumers after a repair or restore.
- **Test.** `KafkaKnownBugTest.runningConsumerSkipsNoRecordAfterARestore`, an expected failure.
