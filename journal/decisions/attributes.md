# Segment attributes

**Problem.** Kafka's offsets and producer sequences, and an index of event times, must change atomically with an append and survive a takeover without a scan of the data.

| Question | Options | Choice and reason |
|---|---|---|
| Key | Bytes, or two numbers | Numbers. Table descriptors embed their bounds in permanent epoch records, so a key must not be user text. Three words also fit the state machine's row cache |
| Floor lookup | Reverse iterators, or descending storage | Descending storage. The tables have only forward seeks |
| Removing index entries under retention | The writer deletes ranges, or entries expire with their append | Expiry. Retention runs in the container, where no writer sees it. An expired attribute is absent from the truncation on, so a condition never depends on when marking runs. It costs a second row |
| Range deletion | Stored range tombstones, or expansion at the checkpoint | Expansion. Range tombstones need a version in every row and a check in every lookup. The cost is that one large deletion delays a checkpoint. In the simulator, deleting 2 million attributes took 16 s, and a lookup that crossed them before that checkpoint 8 s; two minutes later it took 33 ms |
| Retrying an update without an append | A version for each segment, or no retry | No retry. A version makes independent updates conflict, and an update that must apply exactly once can be part of an append |

## Event times

Times may be out of order, so one index cannot serve both ends. The start needs the running maximum, and the end the minimum of each suffix, which is a monotonic stack: a put and a range deletion.

The first idea for the start was a ceiling lookup of each new maximum. It skips data after a truncation: with times 100, 50 and 101, and the first truncated, a lookup of 40 finds the third append. Keying each
entry by the *previous* maximum plus one, with a floor lookup, falls back to the start offset instead. Kafka's time index uses the same key.

## Tests

The container simulation caught the mutant `checkpoint-keeps-deleted-attributes` at seed 57. A load that overtakes an uncommitted range deletion has a scenario of its own in `AttributeTest`.
