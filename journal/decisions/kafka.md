# Kafka on segments

**Problem.** A trial by a data platform team stopped at the first step: no existing producer or consumer could connect. A segment also has
no record boundaries, record offsets or client timestamps, so the protocol could not be a thin translation.

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| Port | A second listener, or the node's port | The node's port. A Kafka request starts with the byte 0 or 1, and Kafka's TLS has no ALPN, so neither is ambiguous. A second port needed its own advertised address in the member record, settings, manifests and connection limit, and was a second place to forget authentication |
| Where offsets are assigned | In `core`'s state machine, or in the leader above it | Above. The leader speculates, and a segment writer's generation and sequences make a batch depend on all earlier ones |
| What guards the speculation | The expected byte offset alone, as first designed, or also a writer generation | Both. With offsets alone, A's batch at 100 fails, B appends the same length at 100, and A's pipelined batch at 150 then succeeds with A's wrong state |
| Partition names | `kafka/TOPIC/N`, or with a random serial | With the serial. Without it, a slow deletion races with a new creation, and a node with an old cache acknowledges into the wrong topic. The price is one catalog lookup for each topic and node |
| Order of a creation | A state `CREATING` that others complete, or segments first | Segments first. A paused helper could create an old topic's segment again after its deletion. A crash now leaks only empty segments |
| Access to the catalog | An embedded Java client, a new peer service, or the existing gRPC service with a delegation | The last. The Java client uses advertised addresses, which nodes may not reach. A peer service would repeat six methods |
| Producer ids | A counter in the catalog, or 63 random bits | Random: no commit, and no reuse after a restore |
| Producer state | Expire with its batch or after a day, or keep | Keep. A retry after a short retention would be stored twice, and librdkafka treats the refusal of a forgotten producer as fatal. It costs at most 128 bytes for each producer and partition |
| An unknown producer with a sequence above 0 | Accept, as Kafka does after it has forgotten a producer, or refuse | Refuse. If its first batch has failed, accepting the second loses the first |
| Index | An entry for each batch, or for each 128 KiB | Sparse. At 500 MB/s of 16 KiB batches, a dense index is 120,000 rows a second. Consumers continue from cached positions, so only a seek uses it |
| Fetch | Linearizable reads, or unconfirmed reads below a known tail | Unconfirmed: durable bytes never change, and a proof of ownership waits up to 300 ms. Only answers that can misdirect a consumer are linearizable |
| Decompression | Kafka's streams, or our own limits | Our own. A producer chooses a zstd window of up to 128 MiB, and the stated size of a snappy block |
| Error for transactions | `UNSUPPORTED_VERSION`, or `TRANSACTIONAL_ID_AUTHORIZATION_FAILED` | The second, which clients treat as fatal. Only the Java client was tried |

## What failed

- **Lookups were serial**, as on a Kafka connection. librdkafka sends one `ListOffsets` for each partition, and each needs a proof of ownership. On 4,096 partitions, `kcat` had sent about 420
  of them when the run was stopped. With overlapping lookups it starts and ends in 4.3 s.
- **A refusal was confirmed by container ownership.** Seed 59 of the first run of the simulation showed that this is not enough: after a cache eviction, a second instance of the partition
  fences the first in the same container, and the first then refuses a correct sequence. A refusal now needs the durable state of that producer.
- **Long polls were charged as unevictable work.** 500 connections held 63.9 MB of the 64 MB that native queries share. They are now charged as spare memory, and end at once without it.
- **`ApiVersions` was answered in a chain of event loop tasks.** 300 connections that pipelined it kept a new client waiting for over 10 s. An anonymous connection now has 8 requests, and later ones yield.
- **The role `write` could delete any topic**, as an independent test showed: it set the catalog's entry to deleting through the native API, and a node completed the deletion. That role now excludes the catalog.
- **An idempotent librdkafka producer fails fatally when its topic is created again.** `UNKNOWN_PRODUCER_ID` saved an idle producer, but not one at 100 records a second (3 of 3 runs), and could end a new
  producer whose first batch a leader change has refused, so it was reverted. Accepting such a batch needs proof that no earlier one will be retried.
  Apache Kafka 4.4.0 accepts any sequence of an unknown producer, and so can reorder. The proof is now the client's own retry: the batch is refused once with a retriable error, and accepted when it is the lowest that its
  connection sends again. Counting retries in the partition instead would miss an earlier batch that fails before it gets there.
- **One far-future timestamp disabled the index of times**, whose key was the highest timestamp so far: 19 s for 400 MB after retention had removed that record. Resetting the maximum at the truncation would leave all entries until then
  useless. Entries are now the maxima of fixed ranges in three levels, which costs 40 bytes more for each append and halves the rows.
- **A restore of segments could not bring back a topic.** Nodes could look for the segments of every deleted name, but a listing would then cost a lookup for each. The command updates the catalog instead.
- A gzip batch of 50,000 empty members overflowed the stack, and cached positions outlived `restore --segment`.
- A fetch of a closed connection kept its memory until its wait ended, up to 60 s.
- Two of four mutants of the producer logic survived 60 seeds: a retry that is acknowledged before its original, and an unknown producer that may start anywhere. Each now has a scenario of its own.

## Measurements

One run each, with Kafka 4.4.0's `ProducerPerformance`, 1,000-byte records and 16 partitions on the `s3-standard` emulator. The node, the emulator and the client shared 4 cores of
a machine with a load average of about 60, without the AOT cache, so these are lower bounds. No work on speed has been done.

| Client | Result |
|---|---|
| Default settings | 5.2 MB/s: five requests of 16 batches of 16 KiB for each commit |
| `batch.size=1000000`, `linger.ms=50`, `max.request.size=16000000`, `buffer.memory=200000000` | 131 MB/s over 1.5 GB; 170 MB/s in its last full 5 s |
| Default settings, 1,000 records a second | p50 231 ms, p99 442 ms |
| `kcat -C`, default settings | 1.62 GB in 15.9 s |

The 14 cases of `KafkaCompatibilityTest` also passed on Apache Kafka 4.4.0. A Flink 2.2 job with its Kafka source, without a group id, received 100,000 records of an idempotent `kcat` once and in order through a
kill and a 30 s pause, with default timeouts. That was one manual run.

## Reading ahead

A consumer has one fetch in flight, so it got one response for each round trip to the store. Keeping `core`'s range reads open across fetches would hold at least 4 MiB for each partition and
consumer in a budget that cannot evict. A connection therefore reads ahead into spare memory of `deliveries`. One simultaneous run of each, in MB/s as the tools report them (method in `docs/kafka.md`):

| | Before, 6 GB | After, 8 GB |
|---|---|---|
| Four consumers | 545 | 596 |
| One consumer; with default settings | 152; 142 | 195; 176 |
| Four producers; MB for each CPU-second | 299; 141 | 322; 140 |

The gain is far below the simulator's, where 100 fetches of one partition take under 20 round trips. One consumer leaves the node mostly idle, and the cause is not known. Skipping uncompressed values in
the validation, which is in the same commit, saved no measurable CPU time. Producers use about 2 of the 4 cores, and the append budget was seen to refuse batches. Batches of 256 KiB gave 343 MB/s at 188 MB for each CPU-second.
Copies and `ByteBuffer.position`, which is probably the adjacent CRC32C, are half of the Java samples. Not tried: incompressible records, one checksum pass instead of three, and fewer copies.
A produce request waits for the slowest of its containers and for the earlier requests of its connection, which may explain its p99; that was not isolated.

Python's confluent-kafka 2.14 found two faults: it timed out on the empty list of brokers of a node that had just started, and crashed in `describe_cluster` with 31-bit broker ids.
