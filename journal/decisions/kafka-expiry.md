# What expires in a Kafka topic

**Problem.** Each start of an idempotent producer left up to 488 bytes in each of its partitions, and each former group its offsets, until the topic was deleted. The options were compared on paper.

| State | Option | Outcome |
|---|---|---|
| A producer's | Ends with its last batch, by retention | Rejected. A small `retention.bytes` would remove it while a retry is pending, and by default nothing expires |
| | A time in each state | Rejected. Nodes of earlier versions could not read it during an upgrade |
| | Only the leader's monotonic clock | Rejected. Nothing would expire in a container that moves more often than the period |
| | A stored pair of end offset and time for the partition, and an hour on the monotonic clock | **Chosen.** It costs one read an hour for a partition with appends. A removal is conditional on the state, so it needs no order with the appends |
| A group's offset | 7 days without members, as in Apache Kafka | Rejected. There the records expire after 7 days too. Here they stay by default, and a consumer that returns later would skip them with `auto.offset.reset=latest` |
| | Once retention has passed it | **Chosen.** The consumer resets its position with or without it, so no clock and no restore can make the removal skip a record |

An idle partition keeps its states, which then do not grow. So does a topic that keeps all records keep its groups' offsets.

## Segments of an interrupted creation

Since format 9, the entry precedes the segments. `CatalogSimulationTest` now requires that no segment is left without an active topic, unless an operator has imported it, and passes 150 seeds.
The empty segments that format 8 has left stay until `segment delete`. A node cannot tell them from those of a topic that an outdated list lacks, or that a node of format 8 is creating.

**Tests.** `PartitionSimulationTest.statesOfFormerProducersExpire`, `GroupSimulationTest.onlyOldOffsetsThatRetentionHasPassedExpire`.
