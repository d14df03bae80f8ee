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
- One principal could keep the new groups of all others from loading. Principals now get a multiple of the free heap, as in the node's budgets. Charging a group to its latest requester would let a monitoring
  tool take over everyone's charges, and charging no load would let a principal shed a group by having it unloaded. So a load is charged to its requester, and only a member's request or a commit moves it.
- Fuzzing with requests that are valid by their schema found two that made the library throw, and so unloaded the group: an `OffsetFetch` with an epoch and no member id, which needs only the right to describe, and a join that
  names a protocol twice. The earlier fuzzer changed bytes of empty requests, so it hardly got past the parser.
- A review of the partitions' origins found that they were consulted only after a restore of the cluster, so a group skipped the records that followed `restore --segment`. Consulting them for every `OffsetFetch` would make it
  depend on all leaders. A topic now changes its id when it returns. The rule still compares the wall clocks of a commit and of a first append; a clock that is behind by more than the time between them skips records.

## A fatal error of kcat after a pause

In one loaded run of the fault test, the idempotent kcat producer stopped with "sequence desynchronization", 170 ms after `REQUEST_TIMED_OUT` for its previous batch. We infer that this batch was
still queued and was dropped, so the next one had a gap. Apache Kafka times a batch out only after it has appended it, and librdkafka relies on that. A gap behind a failed batch of the same connection
is now retriable. `ProducerRetriesTest` covers the rule; the failure itself was not reproduced.

That rule had two holes. It recorded the failure only in spare memory, and the later success of an earlier batch erased the record. Both occur under memory pressure: six Java producers that overloaded a node got 16 to 1,372
answers `OUT_OF_ORDER_SEQUENCE_NUMBER` in each of six runs. The default is now reversed: a gap is retriable unless the connection has a record that proves the batch to be the oldest. The same six runs then had none.
