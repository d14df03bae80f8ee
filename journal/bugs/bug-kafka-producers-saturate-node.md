# 50 idempotent producers saturated a node at 1 MB/s

- **Found by** an independent model tester.
- **Symptom.** 50 Java producers sent 10,000 records a second to 500 partitions, and waited 15 s for their acknowledgements.
- **Cause.** The node cached 7,000 of their 25,000 states, so each batch started a query. Its lookup by name visited every attribute update of the live log, and it then replayed the partition's part twice.
- **Fix.** A partition keeps all its producers' states in a compact table, which a few scans fill. Log headers index their name changes. See [the decision](../decisions/kafka-producer-states.md).
- **Cost.** The states may take 1/18 of the heap instead of 1/72.
- **Tests.** `PartitionSimulationTest`: `newLeaderKnowsAllProducersAfterAFewQueries`, `scannedStatesRecognizeTheRetriesOfManyProducers`, `scanThatOutlastsItsTableIsDiscarded`; `ProducerTableTest`; two mutants.
