# Journal

Each file records a design decision or an investigation: the problem, the options with their measurements, and what failed. An
entry describes the code of its time, so its names and figures may be outdated. The [manual](../README.md#documentation) is current.

| Area | Entries |
|---|---|
| Fencing and state | [Takeover and fencing](takeover-and-fencing.md), [container state](container-state.md), [delayed requests](delayed-requests.md), [commit times](commit-clock.md) |
| Stored data | [Chunk checksums](chunk-checksums.md), [metadata tables](metadata-tables.md), [compaction](compaction.md), [direct chunks](direct-chunks.md), [local spool](spool.md), [garbage collection](garbage-collection.md) |
| Cluster | [Failover and placement](cluster.md), [congestion](congestion.md), [handoff latency](handoff-latency.md), [60 machines](fleet.md) |
| CPU and latency | [Commit latency](commit-latency.md), [data path](data-path.md), [event loops](event-loops.md), [S3 transport](s3-transport.md), [node CPU](node-cpu.md), [small appends](small-appends.md), [JVM options](jvm-options.md) |
| Memory | [Memory pool](memory-pool.md), [heap bounds](heap-bounds.md) |
| Clients and operators | [Client](client.md), [operator tools](operator-tools.md), [security](security.md), [observability](observability.md) |
| Test methods | [Simulator](simulator.md), [emulator](emulator.md), [benchmark harness](benchmark-harness.md), [benchmark validity](benchmark-validity.md) |
| Measurements | [Baseline](baseline.md), [comparison with s3stream](peer-comparison.md), [soak](soak.md) |
| What tests found | [Container simulation](container-simulation.md), [fault workloads](fault-workloads.md), [independent check](independent-check.md), [a hung test](hung-test.md) |
| What reviews found | [Review and fuzzing](bugs-found-by-review.md), [dependencies](dependency-review.md), [caveats](caveat-review.md) |
| Design reviews | [Append](design-review-append.md), [read](design-review-read.md), [takeover](design-review-takeover.md), [deletion](design-review-deletion.md), [store](design-review-store.md), [harness](design-review-harness.md), [verifier](design-review-checker.md) |
