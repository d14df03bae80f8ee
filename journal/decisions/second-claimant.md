# A second claimant of one epoch

## Problem

If the store lost an epoch record, a paused contender could create it again, and two nodes then owned the epoch. With recorded placement they
would also choose different buckets, so a later contender would seal the log of only one.

## Options

All put the attempt id in journal slot 1, in the record's own bucket.

| Rule | Result |
|---|---|
| Slot 1 is collected with the rest of the journal | A contender that resumes after the collection writes it again, and acknowledges (`MUTANT_COLLECT_FIRST_SLOT`) |
| Slot 1 and the log are written in parallel, and acknowledgements wait for both | The log can hold slot 0 of one claimant and slot 1 of the other |
| The same with a log window of one slot | It passed a model without log collection. The simulation failed 1 seed in 100: the loser's chunk filled slot 0, a takeover sealed slot 1 and collected slot 0, and the idle winner then wrote slot 0 and acknowledged (`MUTANT_LOG_BEFORE_CONFIRMATION`) |
| **Slot 1 is permanent, and commits before the epoch serves** | Passes. It costs one small permanent object per epoch, and one PUT per takeover: a median of 36 ms on a shared machine |
| Only the target of a handoff overlaps them, and any other claimant probes for the next epoch after its slot 0 | Not built. It looks safe with one log bucket, but the commit interval, not the handoff, [decides the stall](handoff-latency.md#a-handoff-without-seals) |

Serving before the confirmation had a second fault: a loser answered a query with `DATA_CORRUPTED`, because the winner had collected a table.

## Wrong guess

The first model showed the parallel write to be safe, because it had one log slot and deleted nothing. A rule that relies on an occupied key needs
the collector in its model.
