# What the Kafka module allocates, and who pays

Four crashes had one cause: a charge ended with the response, while the work went on. The rule is now that a charge ends with the work, and that
whatever a client abandons is freed or shared. Sizes are for a default node.

| Allocation | Grows with | Ends | Budget |
|---|---|---|---|
| Request frame, decompression window | The request | Its handler or batch is done; a fetch's at once | `requests` |
| Parsed request, response objects, tasks | Its fields | The response is encoded and its group operations have ended | `calls`. Produce requests wait for 2/5 of it |
| Connection | Connections | It closes | `calls`, 2 KiB |
| Encoded response; records and read-ahead | The response | It is sent | `responses`; `deliveries` |
| Partitions | Partitions in use | Eviction, which ends their long polls. The evicting request pays for the victim | 1/18 of the heap |
| Queries for a partition's state, writer, index or records | Requests, during a stall | The query ends. Queued ones are shared or withdrawn | 1/72, by container and kind |
| [Producer states](kafka-producer-states.md) | Producers times partitions | Eviction of a partition's table | 1/18 |
| Retry entries | Failed batches | Success, or the connection closes | `calls`, spare |
| Groups: records, timers, joins, compiled patterns | Members and offsets | Unloading | 1/16 |
| Waits for a group's load or commit | Requests, during a stall | After 20 s | The request's charge |
| Confirmation of a group | Nothing: one runs, one is queued | The query ends | Its group's base size |
| Description or offsets of a group | Its members or offsets | The response is encoded | `calls`, before the query waits |
| Cached topics | Topics | Eviction | 1/128 |
| Response that lists all topics | Topics and partitions | It is encoded | 1/32; one alone up to 1/8 |
| List and image of all topics | Topics | Replaced by the next | None; one of each on a node |

## What remains outside a budget

- The list and the image of all topics, at roughly 600 bytes a topic by estimate, since the number of topics has no limit.
- A timed-out wait leaves a node of about 100 bytes on the future that it waited for, until the store answers.
- The lag monitor copies the offsets of the loaded groups every 15 s.
- A listing holds its few KiB of `calls` while it waits for the shared read, which needs 4.6 MB of it.

## Options

- **Weak references for partitions in use** would let the cache grow with the load, but nothing would bound it, and uncollected instances would count against any limit.
- **Pinning partitions** lets one tenant's long polls exclude another's producers.
- **Least recently used** is the worst order for consumers, which name their partitions in a cycle: one partition too many makes every lookup a miss. The victim is an idle partition from a sample, or else a random one.
- **Charging loads to `calls`** would let one cold fetch close other clients' connections. A budget of their own makes them queue instead.
- **Only keeping the charge of abandoned group requests** bounds the heap, but by estimate 1,000 retrying consumers would fill `calls` after minutes of an outage, and heartbeats would then be refused. So the waits also end.
- **Retrying a batch that its container refused** would also cover a container that has reached its own share, but it would wait while holding a reservation of the same budget. The container honors the reservation instead. [A later fix](../bugs/bug-kafka-overload-fails-producers.md) retries too, without the reservation.

## A wrong guess

`KafkaMemoryTest` was thought to count errors of its set-up. In 25 runs that printed the counter, it was always 0, and [four failed](../bugs/bug-kafka-reserved-batch-refused.md) for two faults of the node.

After both fixes, that test passed 42 of 42 runs on two cores, most of them beside a second copy of itself.
