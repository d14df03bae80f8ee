# Event times on 200,000 segments halved a node's rate

Found by an independent model tester. With an event time on each of 20,000 appends a second, a default node completed half of them on 0.5 cores, and appends waited for over a minute.

**Cause.** Publications waited for merges, which waited for each GET. A publication wrote 25 overlapping chunks, one after another. The decoded attributes of the live log filled the heap, so the block cache
shrank to its minimum, and each step that had relied on it read the store serially. Every append also loaded the state of its index.

**Fix.** See [the metadata path](../decisions/metadata-path.md).

**Tests.** `AttributeLoadTest`, `TableRoundTripTest` and `TableWriteBudgetTest`.

**Cost.** While a large merge runs, two large publications can run beside it, where none could. Level 0 may have 128 chunks instead of 32. A merge that has waited for another is not paced.
