# Journal

Each file records a design decision or an investigation: the problem, the options with their measurements, and what failed. An
entry describes the code of its time, so its names and figures may be outdated. The [manual](../README.md#documentation) is current.

Each `bug-*.md` file describes one bug. The [known issues](../README.md#known-issues) list those that are open, and the [verdicts](verdicts.md) cover every fault that was recorded earlier.

| Area | Entries |
|---|---|
| Fencing and state | [Takeover and fencing](takeover-and-fencing.md), [container state](container-state.md), [delayed requests](delayed-requests.md), [commit times](commit-clock.md), [writer lifetime](writer-lifetime.md), [second claimant](second-claimant.md), [log quorum](log-quorum.md), [read confirmation](read-confirmation.md), [witness](witness.md), [fence leases and write sets](fence-leases-and-write-sets.md), [commit cycle](commit-cycle.md), [histories](histories.md) |
| Shared resources | [Store scheduler](store-scheduler.md), [bucket placement](bucket-placement.md), [shared reads](shared-reads.md), [tenants](tenant-fairness.md), [the client](client-fairness.md) |
| Years of history | [Table growth](table-growth.md), [retention queue](retention-queue.md), [audit and fsck](audit-and-fsck-at-scale.md), [compaction backlog](compaction-backlog.md) |
| Damage and wrong stores | [Journal loss](journal-loss.md), [containment](damage-containment.md), [backoff](damaged-backoff.md), [repair](repair.md), [repair by proof](repair-by-proof.md), [pins and backups](backup.md), [store identity](store-identity.md), [store checks](store-checks.md) |
| Stored data | [Chunk checksums](chunk-checksums.md), [compression](compression.md), [metadata tables](metadata-tables.md), [compaction](compaction.md), [inline extents](inline-extents.md), [many segments](many-segments-cpu.md), [direct chunks](direct-chunks.md), [local spool](spool.md), [garbage collection](garbage-collection.md), [holds, undo and erasure](data-protection.md), [read checksums](read-checksums.md) |
| Cluster | [Failover and placement](cluster.md), [health by progress](health-by-progress.md), [active probes](active-probes.md), [second heartbeat path](second-heartbeat-path.md), [congestion](congestion.md), [recovery from an outage](outage-recovery.md), [deadlines](deadlines.md), [handoff latency](handoff-latency.md), [takeover requests](takeover-requests.md), [60 machines](fleet.md), [rolling upgrades](rolling-upgrades.md), [wrong failovers and size](wrong-failovers-and-size.md), [stalled containers](stall-rule.md), [measured capacity](measured-capacity.md) |
| CPU and latency | [Commit latency](commit-latency.md), [data path](data-path.md), [event loops](event-loops.md), [S3 transport](s3-transport.md), [node CPU](node-cpu.md), [small appends](small-appends.md), [JVM options](jvm-options.md), [CPU account](cpu-account.md), [commit tick](commit-schedule.md), [frames](frame-transport.md), [carrier threads](carrier-threads.md), [polling](polling.md), [thread handoffs](thread-handoffs.md) |
| Memory | [Memory pool](memory-pool.md), [heap bounds](heap-bounds.md), [many segments](many-segments-heap.md), [takeovers](takeover-memory.md), [memory that clients control](client-memory.md), [eviction](evictable-log.md), [credits and fair queues](credits.md) |
| Clients and operators | [Client](client.md), [call results](client-results.md), [unusable owners](client-forwarding.md), [forwarded calls](forwarded-calls.md), [operator tools](operator-tools.md), [security](security.md), [observability](observability.md), [Kafka](kafka.md), [attributes](attributes.md), [commands on many segments](bulk-commands.md), [Kafka groups](kafka-groups.md), [prefix subscriptions](prefix-subscription.md) |
| Test methods | [Simulator](simulator.md), [emulator](emulator.md), [benchmark harness](benchmark-harness.md), [benchmark validity](benchmark-validity.md), [several machines](fleet-command.md) |
| Measurements | [Baseline](baseline.md), [comparison with s3stream](peer-comparison.md), [soak](soak.md), [figures of 0.1.0](figures-of-0.1.0.md), [all other runs](measurements.md), [prototypes](prototypes.md), [cost of the fault fixes](cost-of-fault-fixes.md), [cost of the correctness fixes](cost-of-correctness-fixes.md), [cost of format 6](cost-of-format-6.md) |
| What tests found | [Container simulation](container-simulation.md), [cluster simulation](cluster-simulation.md), [fault workloads](fault-workloads.md), [independent check](independent-check.md), [a hung test](hung-test.md), [failing seeds](failing-simulation-seeds.md) |
| What reviews found | [Review and fuzzing](bugs-found-by-review.md), [dependencies](dependency-review.md), [caveats](caveat-review.md), [client](client-review.md), [safety](safety-review.md), [failover](failover-review.md), [changed checks](changed-checks-review.md), [those of format 6](changed-checks-of-format-6.md) |
| Design reviews | [Append](design-review-append.md), [read](design-review-read.md), [takeover](design-review-takeover.md), [deletion](design-review-deletion.md), [store](design-review-store.md), [harness](design-review-harness.md), [verifier](design-review-checker.md) |
