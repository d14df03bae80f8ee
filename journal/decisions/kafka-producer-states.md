# Many producers on many partitions

**Problem.** [50 producers of 500 partitions waited 15 s](../bugs/bug-kafka-producers-saturate-node.md). An earlier attempt had cut the node's CPU time to a third, and the wait had stayed.

## Where the time went

The node, the emulator, ZooKeeper and all clients shared three cores of a machine with a load average of 40 to 190. The load is 10,000 records of 100 bytes a second, nearly each in a batch of its own, with one consumer.
Each row is a single run. The later rows include other changes of the same hour, among them faster publications of attributes.

| Build | Clients | p50 | p99 | Cores of node; clients |
|---|---|---|---|---|
| fd33aaf6 | 50 Java | 11,525 | 16,403 | 1.7; 0.9 |
| The index of name changes alone | 50 Java | 6,584 | 10,905 | 1.1; 1.6 |
| And the tables of states | 50 Java | 4,911 | 14,545 | 0.7; 2.1 |
| The same | 500 on one thread | 184 | 495 | 2.0; 0.3 |
| And the waits for memory | 50 Java | 2,419 | 5,033 | 0.7; 2.1 |
| The same | 50 Java at nice 10, after 50 s of warm-up | 186 | 433 | 1.1; 1.6 |
| The same | 50 on one thread | 124 | 277 | 1.4; 0.2 |
| The same | 500 on one thread | 164 | 385 | 2.0; 0.3 |
| The same | 500 Java at nice 10, which sent only 1,300 to 2,500 a second | 216 | 322 | 0.8; 1.9 |

The driver with one thread sends the Java client's requests: five in flight, with one batch for each partition. Latencies are in ms, from 25 s after the start.

- **The first cause** was the query for each batch: 79% of the node's samples, and 38% with the index alone.
- **The second cause is the measurement.** The 50 senders of the Java client take 1.2 to 1.6 cores. On shared cores, the kernel gives each of those threads as much as each of the node's few, so the node got 0.7 cores whatever it needed.
  Its checkpoints then fell behind, and filled the append budget. The serial table path was the first guess, but 500 producers met the target before it changed.
- **The tester's script still fails here**, with 9.3 s at a load average of 195, since it shares the cores in that way. It has not run on an idle machine.
- **What remains** is flat: 22% kernel, 14% JVM, and about a fifth for the consumer, each of whose reads replays its partition's part of the live log.

With two nodes, of which one was killed, 50 Java producers had all 149,889 records consumed once and in order. The slowest took 3.6 s.

## Options

| Option | Outcome |
|---|---|
| Only make the query cheap | Measured above. A miss still costs about 100 µs, and 500 producers miss for 25 s after each takeover |
| A larger cache of single states | Not built, for the same reason: the first batch of each pair misses |
| Read all states when the writer opens | Not built. States stay until their topic is deleted, so a partition may have any number |
| A page with each miss, four states larger each time | **Chosen.** 600 producers take under 50 queries. After an eviction there are no more scans, so a full cache does not read a table for each batch |
| Store only the batches that a producer can still resend | Rejected. The protocol does not say which responses it has processed |

## Other loads

Rates in thousands of records a second, of two runs of 3 to 10 s for each build, on a new node. Producers send as fast as they can; one default Java consumer then reads the topic.

| Batch | Partitions; producers | Produce, before | After | Fetch, before | After |
|---|---|---|---|---|---|
| 1 × 100 B | 32; 10 | 8.9, 12.7 | 12.1, 12.8 | 83, 153 | 119, 173 |
| 1 × 100 B | 4; 200 | 21, 22 | 23, 23 | 169, 179 | 267, 188 |
| 1 × 100 B | 2,000; 5 | 20, 21; three connections closed | 32, 32 | Not run | 98, 106 |
| 256 × 1,000 B | 4; 16 | 272, 284 | 281, 267 | 192, 163 | 178, 138 |
| 256 × 1,000 B | 500; 6 | 324, 448 | 288, 347 | 110, 122 | 114, 107 |

The last row is lower in both pairs, by less than the runs of one build differ. The node's CPU time shows no difference. Six idempotent producers sent 2.3 GB of such batches after 0.8 GB of warm-up, in seven alternating runs of each build, on three cores of a busy machine:

| Build | CPU seconds for each GB: median; range | MB/s: median; range |
|---|---|---|
| fd33aaf6 | 3.79; 3.37 to 5.11 | 323; 233 to 389 |
| With the tables of states, and later changes | 3.72; 2.98 to 4.57 | 385; 186 to 426 |

A loss of under about 15% would not show in these runs.

At 100,000 records a second, 500 producers got about 33,000 and no error, and another client waited up to 1.3 s. 150 producers of 1 MB batches to one partition got 2,376 errors before, and none after.
