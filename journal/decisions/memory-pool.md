# Bounding a node's memory

**Problem.** RSS reached 2,680 MB under a backlog on real machines, and 1,953 and 2,017 MB after a 60 s outage, against a limit of
2,048. The budgets with their overdrafts, the send budgets and the socket buffers added up to about 2 GB of direct memory, and
`-XX:MaxDirectMemorySize` applied separately to the region and to Netty's pool. Yet fleet-slice used only 1,080 MB.

## Design

- **One pool with priorities.** Each budget keeps its own limit, and also stops at a level of the pool's usage. A reservation for
  each budget was rejected, since the reservations of idle budgets are what the old partition wasted.
- **Measure instead of charging.** The pool's usage includes what the allocator holds, so buffers inside gRPC count without any
  hook in it. No timer polls that value: a budget makes a request wait only while it has charges, whose release re-evaluates it.
- **Return free pages** only above the limit. The first touch of a page costs 3 to 5 s per GB on these virtual machines.

With these (`0df8bed`), one run of the 60 s outage peaked at 1,701 MB, although the append budget grew from 704 to 960 MiB.

A node touches the first 256 MiB of the region before it joins. That raises an idle node's RSS by as much, and its effect on handoffs has no
measurement of its own.

The bound is not absolute. Each budget grants one request to an exhausted pool (about 64 MB for compaction and for recovery), and
bytes that a client's flow-control window already permits still arrive.

## Mistakes

| Change | What went wrong | Correction |
|---|---|---|
| Best fit with two `TreeMap`s, and reading the usage of Netty's pool at each allocation | 1,121 of 24,975 profile samples on a quarter of fleet-slice. Tree walks miss the cache, and the metric locks every arena | Segregated fit, and one sample for each 4 MiB allocated (`2496b20`) |
| A larger append budget | It also bounds the heap. With 16-byte appends in an outage, the old generation filled: 25 full collections in 11.7 s | A waiting append is charged at least 2 KiB |
| Keeping free pages up to the pool's full size | 2,050 MB of RSS under overload on four cores | 15/16 of the pool |
| Checkpointing only under pressure on the whole node | One busy container reached its share of the budget first, and then waited for the 15 s timer | It checkpoints at half of the budget (`26df156`) |
| Leaving socket reads in Netty's pool | At 460 MB/s it freed and zeroed chunks continually: 1,077 of 14,052 samples | The region serves all buffers above 32 KiB (`a196043`) |

## Throughput within the bound

A byte stays in memory for the commit interval, the log PUT, the wait for a checkpoint, the intent's journal record and the slowest
chunk PUT of that checkpoint. By the `s3-standard` model, that is 0.42 s without the wait. Three changes shorten it or leave more memory
for it. They landed together, and have no figures of their own.

- Payloads are freed when the upload ends, instead of two PUTs later. Reads in between use the log in the store. The simulation
  found that a subscription which finishes its catch-up assumed that all chunks of the live log are in memory.
- Under pressure only the container with the most log checkpoints, where every container above an equal share did.
- A checkpoint's chunks are sized so that their parallel upload takes a ninth of the time in which its log was written.

On `57cddda`, `saturation` fell behind at every offered rate from 900 to 1,500 MB/s, even with a pool of 4 GiB, and used 3.2 of its 4 cores.
So memory was not the first limit. All client connections were on one event loop, which also paid for the page faults of Netty's pool.
With both corrected, [1,000 MB/s](../experiments/figures-of-0.1.0.md#highest-rates) mostly hold. Overload lowers the rate to 800, presumably because unread
streams take memory and checkpoints shrink. At half scale, a pool of 1,500 MiB instead of 640 lowered the node's CPU use from 164% to 150%, and
earlier checkpoints raised it to 171% (one local run each).

Rejected:

- **A budget that grows with committed throughput.** The drain after a long outage commits at the node's full rate for longer than
  the warmup of `saturation` lasts, so no rule on throughput tells them apart. The size remains the operator's setting.
- **Publishing the small checkpoints of memory pressure together.** Publication took 5% of the samples under overload. But a quarter
  of `saturation` gave 171.9 MB per CPU-second with it and 172.9 without (one local run each), and it failed the memory limit of
  `OutageAndOverloadTest`, so it was not committed.

## Open: the move of `hot-container`

On a quiet machine the move stalled appends for 3,484 ms, against 736 ms in one run before this work. The cause is not established. In each
long stall, a node's RSS reached about 1,900 MB, so the new owner probably exhausts its append budget while it reads back the inherited log.
Its first touch of that memory and its cold compiled code both slow it down.

Shortened local runs on 6 cores of a heavily loaded machine, without AOT caches; some were flagged invalid:

| Variant | Stall, ms |
|---|---|
| Before this work (`9e07973`) | 4,899, 2,755 |
| Current | 5,136, 7,438, 3,267, 1,505 |
| Checkpoints of at most 64 MB instead of 128 | 5,386 |
| `recovery-memory` of 320 MiB | 4,039 |
| A fixed commit interval of 100 ms | 5,018 |
| 24 unpublished checkpoints instead of 8 | 867, 1,023, 3,330 |

The last row is the most promising: inherited checkpoints take most of the 8 slots, although later uploads could free memory. Only its last two
runs alternated with the last two of the current code, and those pairs disagree, so it was not adopted.
