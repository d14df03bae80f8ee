# A node's CPU time at 47 MB/s

The target for fleet-slice is 500 MB per CPU-second. It is missed by a factor of about four.

## Method

A quarter of fleet-slice has one node, 8 containers, 1,250 segments, 5,625 writers, 46.875 MB/s and no moves. Commit `9bc550a` has a
switch for each variant, and `experiments/compare-variants`. Eleven variants ran at the same time on an otherwise idle 32-core AMD
EPYC virtual machine, and together kept about 19 cores busy. The first of three rounds exceeded its 170 s timeout and has no result.
All other runs were valid, with 0 violations and an `ackP99Ms` of 255 to 266.

| Variant | MB per CPU-second | Peak RSS, MB |
|---|---|---|
| That commit's defaults | 111.3, 111.5 | 977, 963 |
| Without the inlining limits ([jvm-options.md](../decisions/jvm-options.md)) | 104.9, 106.1 | 1,146, 1,140 |
| Without `RegionAllocator` | 109.1, 108.2 | 1,270, 1,254 |
| Log PUTs on virtual threads instead of `createAsync` | 107.3, 106.5 | 939, 966 |
| One event loop for the store instead of four | 119.4, 119.5 | 948, 961 |
| One event loop for RPC and containers instead of four | 122.3, 124.0 | 963, 956 |
| Two virtual thread carriers instead of 32 | 116.4, 115.3 | 955, 940 |
| One thread of each of these three kinds | 138.1, 136.2 | 953, 954 |

[spool.md](../decisions/spool.md) has the other three variants.

## Decisions

- **Threads.** A lightly loaded thread sleeps between small tasks, and each wake-up costs far more than its task would in a loop;
  cold processor caches are the suspected cause. Fixed counts of one would cap a busy node, and a table merge would hold the only
  carrier during a takeover. So the counts stay, and the store's transport fills one event loop before it uses the next. That
  change has no comparison of its own (one local run gave 115.3); the row for one store loop is its upper bound. Containers cannot change loops, so
  `--event-loops 1` remains the operator's choice.
- **Signer.** The SDK's signer took 1.2 s of 45.8 s in the first profile. In a later one, ours took under 0.2 s.
- **Checksums.** A chunk's PUT checksum is combined from its block checksums, which saves one of two passes over memory.
- **Allocator.** Its gain is mostly memory. When the region has no contiguous space, Netty's pool takes the buffer. A composite of
  scattered pages was rejected, since it would be a rarely used path through every consumer.

The comparison for the signer and the checksums failed: five concurrent runs starved, and none sustained its rate. Their gains
are therefore known from profiles only.

## What remains

One local profile of the quarter slice (2.8 GB) before the transport filled its loops in order, with async-profiler's
`cpu-clock` event, on contended cores:

| Part | Seconds of 22.2 |
|---|---|
| RPC and container event loops | 9.0 |
| Sending to the store, mostly in the kernel | 2.8 |
| Other work of the store's event loops | 2.7 |
| Virtual threads: checkpoints, tables, compaction | 4.1 |
| Compilers | 3.1 |
| Garbage collection, cluster threads | 0.6 |

Sending alone takes half of the 5.6 s that the target allows. [event-loops.md](../decisions/event-loops.md) continues from here, and replaces the decision on threads.
