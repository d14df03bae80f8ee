# A chunk with a suspect time dated an earlier, late commit

**Found by** the container simulation (`TimeLookupsSkipNothing`, 1 of 2,000 seeds). `FindOffset` skipped an append whose commit had
waited 6.5 s, and age retention used the same early time. An independent model tester of retention then showed it on a real
cluster, where an append expired 40 s early.

**Cause.** A successor dates an inherited chunk by the first later chunk that proves its commit. The store's clock had fallen an hour
behind, so that chunk's time was early too. Its suspect interval began after the late chunk, which had already committed.

**Fix.** A suspect interval also covers the late commits of the live log, own or inherited. Checkpointed ones have their interval.

**Cost.** These appends, and those after them, age from the end of the interval.

**Tests.** `LateCommitTest.chunkWithSuspectTimeDoesNotDateEarlierCommit`, also with a repair, and the mutant `suspect-interval-omits-late-commit`.
