# The tail of appends on uneven machines

## The question

On 60 machines, 1519fd35 had a steady p99 of 787 ms, where one machine has 325. About 105 ms of the median were outside the node's own figure.
Which part of an append makes the tail there: the generator, the client, the tick, the PUT, the witness or the reply, and on whose machine?

One machine cannot answer that, since it has neither CPU steal nor links. A quarter of the fleet can: 15 nodes, 10 emulators and 8 generators.

The first run had almost no steal, and no such tail. The second question is therefore whether steal alone causes it, through which part, and what a burst then does.
A real-time process on each core imitates steal, which also slows the machine's network, as real steal does.

## The parts of an append

Both runs are of fd33aaf6 at 375 MB/s, with temporary timestamps on one append in 256 and on every log chunk. The clocks' offsets come from the fastest reply of each pair of machines.
Cells are the mean, the p99, and the mean among the slowest 1% of appends, in ms.

| Part | Little steal (median 1%) | Imitated steal | The same, at twice the rate | The same, at three times |
|---|---|---|---|---|
| The generator is late | 0; 6; 2 | 3; 59; 3 | 3; 60; 2 | 4; 82; 4 |
| In the client | 5; 12; 7 | 6; 27; 6 | 6; 31; 6 | 48; 1,272; **3,088** |
| The network, and the wait for the tick | 80; 162; 143 | 100; 228; 144 | 85; 270; 78 | 80; 1,349; 858 |
| Rows, and a slot | 2; 9; 2 | 6; 89; 28 | 19; 125; 81 | 41; 277; 682 |
| The PUT, until its response is read | 123; 197; 181 | 137; 292; **278** | 182; 941; **1,045** | 246; 2,057; 1,744 |
| A fence probe | 0; 1; 5 | 18; 122; 47 | 25; 187; 105 | 29; 361; 58 |
| Earlier slots, and the witness | 17; 63; 34 | 20; 129; 96 | 48; 709; **1,030** | 91; 1,303; 480 |
| The reply (median; p99) | 3; 10 | 2; 80 | 4; 92 | 5; 161 |
| **The append** | 237; 359; 385 | 286; 554; 616 | 373; 1,802; 2,370 | 568; 5,171; 7,227 |

The imitation took 60% of four nodes' machines, 40% of two emulators' and 10% of the others, in bursts with a mean of 25 ms. That run is invalid, since its generators were late.

- **The missing 105 ms are the tick.** Half of its 160 ms is 80, and the client and the reply take 8.
- **Without steal there is no tail.** The first run was valid, and had a steady p99 of 366 ms, a p99 of 460 and a maximum of 4,387, with a crash and the loss of a zone.
- **With steal, four nodes had 80% of the slowest 1%**, although their median PUT was only 1.2 times that of the others. A rule on medians cannot see them.
- **At twice the rate, the tail belongs to buckets.** 97% of the slowest 1% used the two slow emulators, mostly from the hottest container on a healthy node, which the controller then judged saturated.
- **At three times the rate, it belongs to moves.** The five longest stalls, of 3 to 15 s, were all planned moves during the burst, while the median node was 46% idle.

## Wrong guesses

- **Steal ends the fence leases.** Half of the commits on most nodes waited for a probe, but not on the slowest nodes. The cause was the benchmark: its emulators had no latency until all nodes had started,
  and slow starts let the first epochs open before that. They chose the lease of a fast log, 120 ms, which a PUT outlasts. `bench fleet` now starts its emulators with their profile.

## The same run with the first changes

A build with the paced uploads, the smaller read-back and the first version of the overload verdict repeated the run with imitated steal. Real steal was higher, at a median of 7%, and its epochs had the longer lease.
The p99 was 500 to 600 ms without a burst, 1,226 at twice the rate, 3,783 at three times, and 790 instead of 2,953 in the 15 s after that. It made 68 moves instead of 25.
Its longest stall, of 10.6 s, was [one hanging PUT](../bugs/bug-hanging-log-put-gets-no-copy.md) and not a move, which puts the attribution of the earlier stalls to moves in doubt too.

[Sixty machines](fleet-time-account.md) have the final code.
