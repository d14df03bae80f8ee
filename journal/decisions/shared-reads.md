# Catch-ups and shared reads

All figures are single runs on a shared machine, at load averages of 30 to 75 on 32 cores.

## A slow catch-up

The [independent check](../experiments/independent-check.md) saw 240 MB take 33.5 s while half of the nodes were down, and suspected the throttle that cut
read-ahead to a sixteenth whenever commits were slow. With every store request 8 times slower and a light writer, a subscription took 33.1 s
for 640 MB with the throttle (e1a485d), and 5.5 s with the store scheduler, which undoes a decrease that does not help. The check's limit is again
30 s at any size. The run on separate machines was not repeated.

## A consumer's restart

In consumer-restart, 40,000 subscriptions each need two or three extents of 4 KB, while the store accepts 1,000 requests a second.

| Change, cumulative | Catch-up, s | Acknowledgement p99, ms | GETs a GB |
|---|---|---|---|
| `PageCache` with a third of the read budget | 12.1 | 500 | 15,931 |
| One fragment for a run of sections in memory; fewer probes; an AOT cache in this run only | 2.6 | 620 | 8,567 |
| The client starts and closes subscriptions behind appends | 12.2 | 559 | 14,234 |
| **Two thirds of the read budget**, with the least other load of the four runs | 1.9 | 273 | 7,237 |

A third of the workload on one node had two seconds with a p99 of 827 and 1,040 ms at the first row, and at most 240 ms around the restart at the third.

**The wrong guess:** that starting catch-ups in segment order would keep the working set at a few pages. It does only while they queue at the node.
A client that is the slower side delivers them in arbitrary order, and then all 100 MB of a node's packs are in use. A longer lag can still exceed the cache.

A page is loaded at its second read. Loading it at the first (not built) would make a random read of 4 KB fetch 1 MiB.

## Replay

One reader was slower than on e1a485d in all three pairs: 483 against 558 MB/s on `replay`, and 234 against 418 and 641 against 691 on one node. The builds also differ in their
transport, store client and scheduler, and no experiment isolated the cause.

## Tails

A commit passes each listener a position in its log chunk, with no event object or slice. On a quarter of small-appends, delivery with its encoding took 0.35 of the node's
24.3 CPU-seconds (a run that the harness marked invalid). A refused buffer stays in its reader, so the server no longer detaches subscriptions and reads their data again.
