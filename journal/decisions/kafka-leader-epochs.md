# How a running consumer learns of a restore

**Problem.** A restore or a repair reuses offsets, and [a running consumer skipped them](../bugs/bug-kafka-running-consumer-skips-records.md).

## Options

The rejected ones were not built.

| Question | Option | Outcome |
|---|---|---|
| What tells the consumer? | Continue at a much higher offset | Rejected. It would work for every client, but offsets would have gaps, lag would be meaningless, and earlier nodes report a gap as out of range |
| | The diverging epoch of a fetch response | Rejected. It answers a field that replicas send, and consumers need not |
| | A later epoch in `Metadata`, and `FENCED_LEADER_EPOCH` for an earlier one | **Chosen** |
| What is an epoch? | The number of ids that the segment has had | Rejected. Two restores of one backup get the same number |
| | The second of the first append under an id | **Chosen.** The origins already store it, so existing records have epochs too. A fetch writes them into the batches |
| Where does `Metadata` read it? | From each partition | Rejected. A listing would wait for every container |
| | From the topic's version of settings, which a leader raises when it fences a client | **Chosen.** It needs no new field and no order between two containers, and repairs itself after the catalog is restored |
| Before the first append | An epoch from the time at which the leader loads the partition | Replaced. Each move or eviction of an idle partition made all consumers of its topic validate again |
| | The same, but only for a fetch beyond the end | **Chosen** |
| An epoch of a discarded history | Return to the start of the previous known one | Rejected. A second restore of one backup would repeat the whole partition, or reset its consumers beyond retention |
| | Its end, as Kafka does | **Chosen.** It skips records if the second restore uses a later backup |

## Clients

Two nodes, four partitions and paused consumers. The cluster lost 7 records of each partition, and got 10 new ones. One run.

| Consumer | New records of 40 |
|---|---|
| confluent-kafka 2.14.0, assigned or in either group protocol | 40 |
| kafka-python 2.3.0 in a group, which it joins again | 40 |
| kafka-python 2.3.0, assigned; kcat 1.7.1 with librdkafka 2.0.2 | 12 |

## A wrong guess

An epoch in `ListOffsets` was meant to protect a consumer that has read nothing yet. The Java client 4.4 did not validate such a position.
