# CPU time for each small append

`small-appends` ran at 63,194 appends per CPU-second against a target of 200,000, which allows 5 µs for each.

## Roofline

From microbenchmarks on the same machine, paced as in the workload, a node needs per second 61 ms for 640 PUTs, 19 for
acknowledgements, 52 for moving the bytes, and 55 for two lookups, a checksum and a copy for each of 97,656 appends. That is
520,000 appends per CPU-second, with no gRPC, compiler, garbage collector or metadata.

## Method

A quarter of the workload has one node, 64 containers, 10,000 segments, 45,000 writers and 25 MB/s. It ran on five cores of a
busy machine, without the AOT cache. Consecutive runs differed by more than most changes, so each row below is one pair that ran
at the same time on those cores. That saturates them: most runs were flagged invalid, and they show more appends per
CPU-second than a run alone. Differences under about 3% are probably noise.

| Change | Before | After | Gain |
|---|---|---|---|
| [Adaptive interval](../decisions/commit-latency.md), here 250 ms (`d2c6a93`), and default hedging | 92,163 | 95,827 | 4% |
| Codec on arrays, and a counting sort in place of sorting objects (`5751a22`, `99a4160`) | 91,301 | 98,287 | 8% |
| One copy for a run of appends; no slice or NIO view for each (`0293d5d`) | 100,204 | 110,092 | 10% |
| Short lookup loops and a prefetch loop (`3ed2323`) | 103,607 | 103,717 | 0% |
| Checkpoint replay without lists, with sorted lookups (`ebd9bbc`) | 103,911 | 104,299 | 0% |
| Applying a chunk's appends together, when it is due (`812dac7`) | 130,819 | 139,016 | 6% |
| Hand-written protobuf codec (`515ee5b`, removed in `32353f9`) | 138,523 | 138,818 | 0% |
| Tail pushes without copied sets; operations encoded once (`c8cdfc3`, `d8b52f5`) | 138,720 | 140,618 | 1% |
| Client messages up to 40 ms apart (not adopted) | 133,869 | 137,257 | 3% |
| Removing the prefetch loop again (`6ef4cb9`) | 137,887 | 136,014 | -1% |

The step from 104,299 to 130,819 is other work: the shared event loops, the allocator, checkpoints and compaction.

## Wrong guesses

- **Log PUTs are the large fixed cost.** Removing 60% of them gained 4%. Of the 950 PUTs a second, about 250 were the segment
  chunks of settling, one for each segment, which no commit policy changes.
- **Cache misses can be overlapped.** Row lookups and the prefetch took 1,761 samples of 2 ms, or 900 ns an append. A link from
  the writer's entry to its segment's gave 1,266, and a hand-written hash table with staged prefetching 891. Every cache line
  seemed to cost its own time, whatever the loop. Deferral gave 750 to 1,033 with the JDK's map, so neither was committed.
- **Allocation is the cost.** A node allocated 1.9 KB for each append. The hand-written codec removed objects of 300 bytes, for nothing.
- **The inlining limits hold the hot loops back.** With the JVM's defaults, the event loop had 6,894 samples instead of 7,824,
  but the compilers 5,938 instead of 1,474.

## What remains

One profile at `cc9b25e`, in µs for each append:

| Part | µs |
|---|---|
| Sockets, gRPC, HTTP and wake-ups on the event loop | 2.3 |
| Decoding and admission | 0.7 |
| Row lookups and the state machine | 0.8 |
| Assembling log chunks and starting their PUTs | 0.6 |
| Replies and tail pushes | 0.6 |
| Checkpoints, compaction and the audit; deriving rows is 0.35 of it | 1.7 |
| Compilers | 0.6 |
| Garbage collection | 0.5 |

No part dominates, and the four rows of the append path could vanish without reaching 5 µs. Not built: writer and segment rows
in flat arrays (estimated at 4%, for a second copy of the deduplication logic), and one log for each node, which changes the format.

## All changes together

One node with a quarter of the workload, seeds 1 to 3, on five cores of a busy machine and without the AOT cache. All runs were valid.
The later build also has the changes to threads and checkpoints.

| Build | Appends per CPU-second | `ackP99Ms` |
|---|---|---|
| `9e07973` | 79,353; 81,235; 83,170 | 206 to 226 |
| After these changes | 129,905; 125,588; 118,919 | 329 to 332 |
