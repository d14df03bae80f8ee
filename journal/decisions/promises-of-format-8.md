# The promises that had become weaker, and the contradictions

An independent model compared the documents of 1519fd35 with earlier ones and with the brief. This is what became of each item. "Stays" means that the weaker promise holds, for the stated reason.

## Weaker promises

| Promise | Outcome |
|---|---|
| A takeover's round trips, and that it never lists | Stays. The fences, the lease's wait and the witness each fix a loss. It lists only after a suspected loss, or without a known position |
| A failover within 4 s | Stays. Detection takes 2 s, and the catch-up depends on spare capacity. [Mass takeovers](many-takeovers.md) and restarts are faster, and still exceed the bound of one |
| Fencing without clocks and ZooKeeper | Holds while the store keeps its objects, as before. After a loss of seals, [the bucket's time](../bugs/bug-lease-outlasts-unrevoked-fence.md) and [the peers](witness-peers.md) now fence too |
| Prompt deletion | Stays. The grace period, holds and pins each prevent a loss, and the first can be turned off. [A full store](../bugs/bug-full-store-cannot-be-freed.md) remains open |
| A repair without an operator | Stays. The automatic one guessed, and served wrong bytes |
| Exactly once after a repair or a copy | Restored for copies, and after a reopening unless [every trace of the writer is lost](../bugs/bug-reopened-segment-stores-resend-twice.md) |
| The extent of damage | One damaged table block is now [corrected](../bugs/bug-damaged-block-stops-mutations.md). A compressed block stays 256 KiB, which the compression ratio needs |
| Old resends succeed | Stays. Success without a comparison was a wrong answer |
| Stable ids | Stays. Keeping an id after a restore gave one offset two contents |
| Timeouts | Restored for [a progressing read](../bugs/bug-progressing-read-times-out.md), and for blocking appends, which are [paced](../bugs/bug-slow-link-times-out-many-containers.md). A burst of `tryAppend` can still time out |
| Latency without ZooKeeper's write | Stays. The witness fixes a loss |
| Exact lookups by time, and retention | Retention [splits no copied append](../bugs/bug-retention-splits-restored-append.md) again. The 3 s of a lookup and the delay after a restart stay, since they prevent skipped and early removed bytes |
| SeaweedFS is supported | Stays refused. It loses confirmed objects |
| A client's report excludes a node | Stays. One slow client excluded healthy nodes |
| Bounded backlog and garbage | A backlog drains after a burst, and `three-years-slow` passes with [changed checks](../experiments/three-years-slow.md). The memory size stays no hard limit, since the JVM's own memory has none |
| Released clients keep working | Stated again. A model tester ran the client of 1519fd35 against new nodes; those of 0.1.0 and 0.2.0 were not rerun on format 11. No upgrade can be rolled back |

## Contradictions

| Subject | Outcome |
|---|---|
| Durability, old copies and fencing after a loss of objects | The system is stronger, and the documents point to one [fault model](../../docs/guarantees.md#fault-model) |
| The bound of a takeover and of a call, and outages of a bucket | The guarantees name the excluded downtime, and link to the open hangs. [No takeover without ZooKeeper is safe](../bugs/bug-no-takeover-without-zookeeper.md), and [one without the journal's bucket](../bugs/bug-bucket-outage-stops-takeovers.md) needs replication |
| Linearizable reads, final deletions, original offsets, eventual deletion, what `fsck` finds, the scope of damage | Each statement now has its condition |
| Upgrade steps | The changelog has those that it lacked |
| Stored data of format 1 and on SeaweedFS | Stays. Both open whole, after the documented import or move. The version is now 0.3.0 |
| Takeovers "only as latency"; readiness; listing in a takeover; figures that differed; stalls; holds; erasure; `acks` | The documents agree |
| Chunk names | Stays. Only a segment chunk has one segment, and so a start offset. The others have an epoch and a number, which fence alike |
| Scale | Format 10 has [run on sixty machines](../experiments/fleet-time-account.md). The independent check has not run on separate machines since format 1 |
| Exactly-once prefix delivery | A [collected segment](../bugs/bug-prefix-consumer-misses-collected-segment.md) is now reported. One that a restore brings back is delivered again, as documented |
| Kafka's offsets after a restore, and native changes | Leader epochs expose the reuse, and native changes are refused |
| `repair` without `--object`; ZooKeeper's identity | The first needs one attempt of a node. The second is corrected |

## Garbage that stays

| Garbage | Outcome |
|---|---|
| Kafka's producer states and offsets; segments of an interrupted creation | [They expire](kafka-expiry.md), and none leaks since format 9 |
| Epoch records, seals and fences | They fence an owner that may be paused for any time |
| Writer rows, empty segments, fork lengths | A resend, a name and a stored position can return at any time. `closeAndRemove` and `--delete-empty` remove the first two |
| Orphans until the audit's rotation; removed bytes in shared objects | They are deleted eventually. A faster rotation costs listings, and an erasure forces both |
