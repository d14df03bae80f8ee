# Attribute lookups stalled the commits of other containers

Found by an independent model tester.
4,000 concurrent lookups in a segment with 10,000 puts a second delayed an append by over a minute.

**Cause.** Each lookup inserted all puts of the live log into a tree, and the tasks of commits queued behind all of them. The first fix left a delay of 35 s: every query also decoded all operations of its segment to find the length, once a chunk had an attribute.

**Fix.** `AttributeScanner` replays the log newest first, and keeps only the page. The scans of a container replay one at a time, their tenants in turn, so the others are parked. Attributes no longer make the replay of a segment decode its operations.
The 4,000 lookups then still took 23 s, since each visited every operation of its segment in the live log. They now search a sorted index of each section (`AttributeChanges`),
and took 2.2 s in one run, in which the longest append to the other container took 0.5 s.

**Test.** `AttributeTest.matchesModelAcrossCheckpointsTruncationsAndTakeovers` covers the results. `AttributeLoadTest.timeOfALookupDoesNotGrowWithThePutsInTheLiveLog` bounds the work: 100,000 puts
made a lookup 56 times slower, and now no slower. Only a run on real processes covers the delay itself, since the simulator has no processor time.

**Cost.** The replays of one container use one core.
