# Journal

The journal records why Epochstore is built as it is. An entry describes the code of its time, so its names and figures may be outdated. The [reference](../docs/README.md) describes the current code.

| Directory | Content |
|---|---|
| [decisions](#decisions) | One file for each design decision: the problem, the options with their measurements, and what failed |
| [experiments](#experiments) | Measurements, checks and reviews |
| [bugs](#bugs) | One file for each bug |

## Decisions

### Fencing and state

- [Takeover and fencing](decisions/takeover-and-fencing.md)
- [The container's state and concurrency model](decisions/container-state.md)
- [Delayed requests](decisions/delayed-requests.md)
- [Commit times under a wrong clock](decisions/commit-clock.md)
- [How long a writer is remembered, and what a resend proves](decisions/writer-lifetime.md)
- [A second claimant of one epoch](decisions/second-claimant.md)
- [A log on two of three buckets](decisions/log-quorum.md)
- [Confirming reads by log commits](decisions/read-confirmation.md)
- [A witness outside the store](decisions/witness.md)
- [Peers as the witness during an outage of ZooKeeper](decisions/witness-peers.md)
- [The promises that had become weaker](decisions/promises-of-format-8.md)
- [Fence leases and write sets](decisions/fence-leases-and-write-sets.md)
- [The commit cycle](decisions/commit-cycle.md)
- [Histories](decisions/histories.md)
- [The seams of the code](decisions/structure.md)
- [The state of an import](decisions/import-state.md)
- [Fencing Kafka's catalog](decisions/kafka-catalog-fencing.md)
- [Backups that a prune must keep](decisions/backup-protection.md)

### Shared resources

- [The heap of a node](decisions/heap-inventory.md), and [of its Kafka listener](decisions/kafka-memory.md)
- [The phases of the CI](decisions/ci-phases.md)
- [One scheduler for a node's store requests](decisions/store-scheduler.md)
- [Placing chunks in buckets](decisions/bucket-placement.md)
- [Catch-ups and shared reads](decisions/shared-reads.md)
- [The order of a client's appends on a slow link](decisions/send-order.md)
- [Fair shares of a node](decisions/tenant-fairness.md)
- [Sharing the client's threads and buffer](decisions/client-fairness.md)
- [The metadata path under attributes](decisions/metadata-path.md)
- [Large range deletions](decisions/pending-deletions.md)
- [Pacing background uploads](decisions/upload-pacing.md)
- [Many prefix subscriptions on one node](decisions/prefix-sessions.md)

### Years of history

- [Table growth under steady retention](decisions/table-growth.md)
- [Retention by due time](decisions/retention-queue.md)
- [The audit and fsck at two years of history](decisions/audit-and-fsck-at-scale.md)
- [The rate of compaction, and a bound on its backlog](decisions/compaction-backlog.md)
- [Compaction keeps pace on a saturated node](decisions/compaction-pacing.md)

### Damage and wrong stores

- [Surviving the loss of one journal object](decisions/journal-loss.md)
- [Containing damaged objects](decisions/damage-containment.md)
- [The requests of a damaged container](decisions/damaged-backoff.md)
- [Repair without a copy](decisions/repair.md)
- [Repair by proof](decisions/repair-by-proof.md)
- [Pins and backups](decisions/backup.md)
- [Store identity: copies, restores and two ZooKeepers](decisions/store-identity.md)
- [Refusing stores that lose data](decisions/store-checks.md)

### Stored data

- [Where a chunk's checksums go](decisions/chunk-checksums.md)
- [Compression and storage classes](decisions/compression.md)
- [Metadata tables and read-ahead](decisions/metadata-tables.md)
- [When to compact](decisions/compaction.md)
- [Many slow segments: inline extents and merges of packs](decisions/inline-extents.md)
- [Writing each byte fewer times](decisions/direct-chunks.md)
- [Packs against a local spool](decisions/spool.md)
- [Marking, collection and the audit](decisions/garbage-collection.md)
- [Holds, undo and erasure](decisions/data-protection.md)
- [Checksums from the node to the reader](decisions/read-checksums.md)
- [A faster default level](decisions/compression-level.md)

### Cluster

- [Failover, election and placement](decisions/cluster.md)
- [Health is what clients get](decisions/health-by-progress.md)
- [Health from active probes](decisions/active-probes.md)
- [Heartbeats through ZooKeeper](decisions/second-heartbeat-path.md)
- [Recovery from congestion](decisions/congestion.md)
- [Recovery from an outage of the store](decisions/outage-recovery.md)
- [One deadline, and attempts that resume](decisions/deadlines.md)
- [Takeover time and client stalls](decisions/handoff-latency.md)
- [Takeovers within 472 store connections](decisions/takeover-requests.md)
- [Rolling upgrades of the stored format](decisions/rolling-upgrades.md)
- [Fewer wrong failovers, and a thousand nodes](decisions/wrong-failovers-and-size.md)
- [One rule for stalled containers](decisions/stall-rule.md)
- [Placement by measured capacity](decisions/measured-capacity.md)
- [One verdict on overloaded nodes](decisions/one-overload-verdict.md)
- [The cost of an inherited log](decisions/inherited-log.md)
- [A node that inherits thousands of containers](decisions/many-takeovers.md)

### CPU and latency

- [Spending PUTs on acknowledgement latency](decisions/commit-latency.md)
- [The path of a byte between client and container](decisions/data-path.md)
- [Threads, wake-ups and sockets](decisions/event-loops.md)
- [S3 transport: the AWS SDK's client or Netty](decisions/s3-transport.md)
- [JVM options](decisions/jvm-options.md)
- [The commit tick](decisions/commit-schedule.md)
- [Plain frames for appends and tails](decisions/frame-transport.md)
- [Carriers of virtual threads](decisions/carrier-threads.md)
- [Reading responses in passes](decisions/polling.md)

### Memory

- [Bounding a node's memory](decisions/memory-pool.md)
- [Heap bounds on the write path](decisions/heap-bounds.md)
- [The heap of a node with 200,000 active segments](decisions/many-segments-heap.md)
- [Memory for takeovers](decisions/takeover-memory.md)
- [Memory that clients control](decisions/client-memory.md)
- [Durable log bytes are an evictable cache](decisions/evictable-log.md)
- [Credits and fair queues](decisions/credits.md)

### Clients and operators

- [The protocol and the client](decisions/client.md)
- [Every client call gets its true result](decisions/client-results.md)
- [Detecting an owner that only clients cannot use](decisions/client-forwarding.md)
- [Forwarded calls](decisions/forwarded-calls.md)
- [Operator tools](decisions/operator-tools.md)
- [Security and configuration](decisions/security.md)
- [Metrics and the status page](decisions/observability.md)
- [Segment attributes](decisions/attributes.md)
- [Commands on many segments, and the audit log](decisions/bulk-commands.md)
- [Subscriptions to a prefix](decisions/prefix-subscription.md)

### Kafka

- [Kafka on segments](decisions/kafka.md)
- [Consumer groups](decisions/kafka-groups.md)
- [The speed of Kafka producers](decisions/kafka-produce.md)
- [Many producers on many partitions](decisions/kafka-producer-states.md)
- [What expires in a Kafka topic](decisions/kafka-expiry.md)
- [How a running consumer learns of a restore](decisions/kafka-leader-epochs.md)

### Test methods

- [Running blocking code deterministically](decisions/simulator.md)
- [The emulator](decisions/emulator.md)
- [Benchmark harness](decisions/benchmark-harness.md)
- [One command for a run on several machines](decisions/fleet-command.md)
- [A seeded simulation of the whole cluster](decisions/cluster-simulation.md)

## Experiments

### CPU and latency

- [The checks that changed with format 9](experiments/changed-checks-format-9.md), and [the cost of its fixes](experiments/cost-of-format-9-fixes.md)
- [CPU time for each segment, row and subscription](experiments/many-segments-cpu.md)
- [A node's CPU time at 47 MB/s](experiments/node-cpu.md)
- [CPU time for each small append](experiments/small-appends.md)
- [Where a node's CPU time goes](experiments/cpu-account.md)
- [Thread handoffs, and a complete account](experiments/thread-handoffs.md)
- [Where an append's time goes](experiments/latency-account.md)
- [Derived checksums, and what remains of a node's CPU time](experiments/cpu-remainder.md)
- [What limits appends on a degraded store](experiments/degraded-store.md)

### Runs on many machines

- [What broke on 60 machines](experiments/fleet.md)
- [The vehicles workload on separate machines](experiments/vehicles-on-machines.md)
- [The tail of appends on uneven machines](experiments/fleet-tail.md)
- [Sixty machines: where the time goes](experiments/fleet-time-account.md)

### Measurements

- [Invalid benchmark runs](experiments/benchmark-validity.md)
- [Baseline](experiments/baseline.md)
- [The comparison with AutoMQ's s3stream](experiments/peer-comparison.md)
- [What did not level off in the soak](experiments/soak.md)
- [Figures of version 0.1.0](experiments/figures-of-0.1.0.md)
- [Superseded and comparative measurements](experiments/measurements.md)
- [Prototypes on 29861ca](experiments/prototypes.md)
- [The cost of the fault fixes after 29861ca](experiments/cost-of-fault-fixes.md)
- [Cost of the correctness fixes](experiments/cost-of-correctness-fixes.md)
- [What the witness, probes, checksums and compression cost together](experiments/cost-of-format-6.md)

### What tests found

- [What the container simulation found](experiments/container-simulation.md)
- [Fault workloads on real processes](experiments/fault-workloads.md)
- [The independent check](experiments/independent-check.md)
- [The regression scripts on 0.3.0](experiments/regression-scripts-0.3.md), [simulations, mutants and builds](experiments/final-checks-0.3.md)
- [The independent check of 0.3.0](experiments/independent-check-0.3.md)
- [What checked format 11](experiments/checks-of-format-11.md), and [format 12](experiments/checks-of-format-12.md)
- [Missed targets in simulations](experiments/missed-targets-in-simulation.md)

### What reviews found

- [Assumptions about S3, ZooKeeper and gRPC](experiments/dependency-review.md)
- [Assumptions of 0.3.0 about Kafka, ZooKeeper, S3 and zstd](experiments/dependency-review-0.3.md)
- [Review of the documented caveats](experiments/caveat-review.md)
- [Review of the client's public API](experiments/client-review.md)
- [Safety review of stored format 3](experiments/safety-review.md)
- [Review of failover and forwarded calls](experiments/failover-review.md)
- [Review of the checks that changed after d1486607](experiments/changed-checks-review.md)
- [Checks that changed with format 6](experiments/changed-checks-of-format-6.md)
- [Review of the checks that changed for version 0.3.0](experiments/changed-checks-0.3.md)
- [Review of the changed checks since fd33aaf6](experiments/changed-checks-format-10.md), [since 7e32b771](experiments/changed-checks-format-11.md) and [since 748fda27](experiments/changed-checks-format-12.md)

### Design reviews

- [Design review of the append path](experiments/design-review-append.md)
- [Design review: reads and subscriptions](experiments/design-review-read.md)
- [Design review of the takeover path](experiments/design-review-takeover.md)
- [Design review: deletion](experiments/design-review-deletion.md)
- [Design review: object store, runtime, simulator, CLI, monitoring, emulator and build](experiments/design-review-store.md)
- [Design review of the harness](experiments/design-review-harness.md)
- [Design review of the verifier](experiments/design-review-checker.md)
- [Structure review of version 0.3.0](experiments/structure-review-0.3.md)

## Bugs

Each `bug-*.md` file in [bugs](bugs/) describes one bug, and is named after its symptom. The [known issues](../docs/known-issues.md) list those that are open. These files cover several bugs each:

- [Verdicts on the recorded bugs](bugs/verdicts.md)
- [A review of the losses that were claimed to have no fix](bugs/claimed-impossible-review.md)
- [The losses and hangs of version 0.2.0, and their tests](bugs/closed-bugs-of-0.2.md)
- [Failing simulation seeds](bugs/failing-simulation-seeds.md)
- [Bugs found by review and fuzzing](bugs/bugs-found-by-review.md)
- [A hung test](bugs/hung-test.md)
