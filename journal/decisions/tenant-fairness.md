# Fair shares of a node

## Problem

Budgets served their waiters in arrival order, and a container had 64 slots for catch-ups. One tenant could fill each of them. The heap's limits also added
up to about 770 MiB of 512, and 256 MiB of requests and responses were outside the pool.

## Shares

A tenant may hold a multiple of what is still free. That needs neither the number of tenants nor a reservation, and one rule serves waiting and refusing
budgets. Only the waiter that holds least is eligible, since otherwise small requests would keep the free memory below what a 16 MiB append needs.

One client appended 1 MiB on 16 segments and ran 200 reads of 4 MiB. Another appended 100 bytes 40 times a second to the same four containers. Cells are the light
tenant's append p99 in consecutive windows of 8 s, from single runs. The shared machine was overloaded: a direct GET had a p99 of up to 240 ms instead of 72.

| Change, cumulative | Shared machine, ms | Separate machines, where the heavy tenant got about 100 MB/s; after the first window |
|---|---|---|
| None (e1a485d; the first window was longer) | 987, 609, 367 | |
| Shares of memory | 1,489, 621, 681 | 1,315 to 2,064 |
| `AppendWindow` | 1,088, 591, 498 | 1,014 to 1,844 |
| **A large read waits for its response budget** | 537, 449, 393 | |
| The store scheduler also limits checkpoints (not committed) | | 628 to 1,140 |

**The wrong guess:** that memory was the contended resource. The heavy tenant's 512 MB of unacknowledged appends fitted its share, and queued for the event loops and the
network instead. `AppendWindow` limits them by the latency of light tenants. A limit by a tenant's own latency (not built) would cut a sole tenant's throughput whenever
the store is slow. On a saturated link, checkpoint uploads still queue ahead of log PUTs.

With appends of 1 KiB and 4,000 reads of 64 KiB, the p99 was 1,446, 716 and 802 ms. Each append has since counted 1 KiB more toward the share. That gave 1,461, 523 and 460 ms,
also with shorter collection pauses in the clients. With 1 MiB appends and a single container it was 914, 492 and 707 ms.

With 40 clients stopped halfway through 16 MiB appends, and resending after each eviction, another's 4 MiB append took at most 0.8 s.

## One memory size

The heap is now partitioned, and the block cache has soft references instead of a share. A static share for it would have halved the cache. Range responses and subscriptions
share a budget, and queries, range reads and `OpenWriter` replies are charged to calls. Merging control responses with segment data was tried and reverted: it tripled
what unread control responses could hold.

One node had its uploads held, a full append budget, 520,000 writers, up to 144,000 subscriptions, 2,000 unread reads and subscriptions, 200 partial requests and 1,500 silent
connections. The pool was then full, and refused the partial requests. RSS peaked at 1,908 and 1,974 MB in two runs, the latter while the backlog drained. The live heap was 149 MB, and 187 MB with
the append budget full of writer openings. No takeover or table merge ran meanwhile, so their heap shares were empty.
