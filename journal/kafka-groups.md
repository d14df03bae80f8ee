# Consumer groups

**Problem.** Without a coordinator, `subscribe`, Flink's committed offsets and Kafka Connect did not work. The state must outlive all nodes and ZooKeeper's data, a former
coordinator must commit nothing, and a node has 512 MiB of heap for everything.

## Kafka's coordinator, or our own

`kafka-group-coordinator` 4.4.0 has three layers. Only the middle row was built; the other two were judged from the library's source.

| Option | What it brings | What it costs |
|---|---|---|
| `GroupCoordinatorService` on `CoordinatorRuntime`, with a segment behind its `PartitionWriter` | Request validation too | The runtime has its own threads and timer, so it cannot run in the simulator. It needs `kafka-storage` and a log that compacts itself. It reads committed state without a proof of leadership, so a former coordinator returns old offsets. A fixed number of shards must each fit in memory whole |
| **`GroupCoordinatorShard` alone**, the state machine | Both group protocols, their migration, static members and assignors: over 12,000 lines that clients are tested against | Seven jars of 2.1 MB, an unstable API, and our own timer, tasks and log. Its heap can only be estimated |
| Our own state machine | No dependency; exact accounting | The classic protocol alone has five states with many special cases, and `group.protocol=consumer` would be a second implementation |

The eight cases of `KafkaGroupCompatibilityTest` passed on the first run, and also pass on Apache Kafka 4.4.0.

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| Unit of a log | 50 shards, as in Kafka, or a segment for each group | Each group. With 32 MB for 50 shards, one group of 4,096 partitions would not fit its shard. A group now loads on demand, a dead one takes no memory, damage affects one group, and `segment recover` undoes a deletion |
| Form of the state | Attributes, or appends with snapshots | Appends. An attribute update holds 8 KiB and 128 items, so neither a large commit nor an assignment would be atomic |
| When to write a snapshot | Once the appends equal the state, or by count | Both. A commit every 5 s lands in another pack every third time, so bytes alone would let a load read hundreds of objects |
| After a failed append | Revert the state machine, or unload | Unload. The library changes classic groups in place, outside its snapshots. The same path enforces the size limits, so no request needs an estimate of its growth |
| Expiry | Kafka's 7 days, or none | None. The first check after the restore of an older backup would remove the offsets of every stopped consumer, and records do not expire by default either |
| A topic that is created again | Tell all coordinators, or store the topic's id with each offset | The id. A commit with a cached, outdated id would be acknowledged and then be invisible, so the catalog is read during each commit. A lease would save that read, but needs clocks |
| An offset beyond a restored partition's end | Leave it to `auto.offset.reset`, or lower it | Lower it. Once producers have passed it, the consumer gets no error and skips records. The partition records the first offset under each segment id for this |
| Grants | Derive them from the topics, or name groups | Name them, as `kafka/@ID/`. Otherwise every reader of a topic could move the offsets of every other reader's group |

## What failed

- The library's `GroupMetadataManager` cannot be built from outside its package, so the members' join requests, which no record holds in full, are counted beside it.
- A first test of the size limit sent 3 MB in a join without a member id. That is answered with `MEMBER_ID_REQUIRED` and retains nothing; the test was wrong.
- Not built: shares of the groups' heap for each principal. One principal with a grant on a prefix of groups can keep new groups of others from loading.

## A fatal error of kcat after a pause

In one loaded run of the fault test, the idempotent kcat producer stopped with "sequence desynchronization", 170 ms after `REQUEST_TIMED_OUT` for its previous batch. We infer that this batch was
still queued and was dropped, so the next one had a gap. Apache Kafka times a batch out only after it has appended it, and librdkafka relies on that. A gap behind a failed batch of the same connection
is now retriable. `ProducerRetriesTest` covers the rule; the failure itself was not reproduced.
