# The tail of appends on uneven machines

## The question

On 60 machines, 1519fd35 had a steady p99 of 787 ms, where one machine has 325. About 105 ms of the median were outside the node's own figure.
Which part of an append makes the tail there: the generator, the client, the tick, the PUT, the witness or the reply, and on whose machine?

One machine cannot answer that, since it has neither CPU steal nor links. A quarter of the fleet can: 15 nodes, 10 emulators and 8 generators.

The first run had almost no steal, and no such tail. The second question is therefore whether steal alone causes it, through which part, and what a burst then does.
A real-time process on each core imitates steal, which also slows the machine's network, as real steal does.
