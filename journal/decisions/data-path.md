# The path of a byte between client and container

"Local" figures come from a 32-core virtual machine at load averages of 50 to 140. "Quiet" ones come from a machine of
the same size that ran only benchmarks, several at once on disjoint cores.

## The problem

A local profile of `saturation` at 500 MB/s had 37 CPU-seconds of samples: event loops 9.8, compiler 6.0, garbage
collection 4.5. At 800 MB/s offered the node acknowledged about 510 and ran 20 full collections. Payloads were on the
heap until their log chunk was written, and several objects for each append lived until its checkpoint.

## Protobuf bytes, one copy, or none

| Inbound design | Copies before the log chunk | What a waiting append retains |
|---|---|---|
| Generated parser | 2, on the heap | Its whole request. A third copy was needed to survive an outage |
| One copy into a direct buffer for each container (chosen) | 1 | Exactly its charge |
| Slices of gRPC's buffers | 0 | Whole socket buffers of up to 1 MiB, shared with other containers |

The last was not built. The copy that it would save was 309 of about 19,000 samples of a quiet `saturation` run, 1.6%,
and it would need the third copy back for every append that waits.

Outbound, we had assumed that wrapping a direct buffer in a `ByteString` is free. That conversion alone had 530 of about
22,000 samples in a run with its read-back, and serialization 294 more. `PayloadResponse` writes the buffers through one
64 KiB array; gRPC's framer accepts nothing but arrays. The wire format is unchanged in both directions.

Replacing gRPC was not tried: sending to the store (2,780 samples) cost more than everything on the event loops outside
our own code (2,166).

## Changes and gains

The changes landed in groups, so most have no figure of their own. The table is one node with a quarter of `fleet-slice`
for 20 s, in three alternating local runs. It counts only the event loops, because the second step includes other work
on the store's threads.

| Version | Event loop CPU-seconds | Context switches, thousands |
|---|---|---|
| Before | 4.1, 4.3, 3.9 | 17, 24, 24 |
| Encoded log headers, direct receive, aligned commit deadlines, paced client messages (`e282699`, `45c6cf3`) | 3.4, 3.5, 3.0 | 13, 13, 13 |
| Direct send, 1 MiB socket writes, CLOCK row cache, copied small slices (`6d2a385`) | 3.1, 3.2, 3.8 | 11, 12, 11 |

The second step is within the noise at this rate. Compiler time rose from about 3.1 s to 4.3 s with the first, which
cancels its gain in so short a run. Pacing makes an append wait up to 20 ms, not 5 ms, under continuous load.

- **Subscriptions.** One that reached its flow-control limit was detached, and lost its read-ahead every 8 MiB. It now
  pauses, and keeps the read-ahead for 2 s. Catching up on 800 MB locally: 44, 73 and 74 MB/s before; 76, 113 and 175 after.
- **Parallel packs.** After a move, `hot-container` fell to 98 MB/s and never caught up (321 MB/s overall, quiet, on 6
  cores). A pack's PUT takes 11 ms for each MB, during which its bytes stay in the append budget. With 6 MiB packs in
  parallel, the new owner caught up at 470 to 585 MB/s (local).

## Rejected

- **An append budget that grows with throughput.** At 1,200 MB/s offered, a quiet node acknowledged about 445 MB/s with
  the default budgets and about 810 with 3 GB for appends and 1 GB for compaction, at an RSS of 4,945 MB. Any overload
  or drained backlog would trigger the same growth and break the 2,048 MB limit, so it stays the operator's setting.
- **Letting batches pass one that waits for a cold row.** Not built: pinning and eviction rely on commands being applied
  in serial order. A table miss therefore still delays the container's later appends by one GET.

## Quiet runs before and after the second step

Single runs. The later version also has the huge-page allocator, the inlining limits and the asynchronous log PUT.

| | `45c6cf3` | `02d2b12` |
|---|---|---|
| `replay`, one reader (read-ahead of 144 MiB, then 168) | 484 MB/s | 611 MB/s |
| `hot-container` | 321 MB/s, on 6 cores | 400 MB/s, on 18 cores |
| `saturation` under overload | About 445 MB/s, profiled | About 600 MB/s |
| The same with large budgets | About 810 MB/s, profiled | About 680 MB/s |
| `small-appends`, appends per CPU-second | 63,640 (one node, profiled) | 63,194 |
| Its generator's p99 lag (G1, then ZGC) | 72 ms | 20 ms |

Two results are worse than expected, and their cause is not established. The CLOCK cache, the inline writer key, the copied
slices and the smaller charge of a committed append show no gain on `small-appends`, and the run with large budgets became
slower. The inlining limits are the first thing to test. In the earlier `small-appends` profile, event loops had 1,820 of
3,540 samples, virtual threads 585, the compiler 487 and the store's threads 336. Row lookups were the largest cost in our
own code, at 277. Each node makes about 950 PUTs a second there, so a log chunk for each container is a large fixed cost.
