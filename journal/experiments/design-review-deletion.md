# Design review: deletion

The path was read from truncation, deletion and retention through marking and collection to the audit, with compaction and
fsck. The four rules hold: an intent precedes each PUT, the last reference and the mark change in one commit, only durable
marks are collected, and the audit classifies against one version taken after the listing. The one loss is in
[commit-clock.md](../decisions/commit-clock.md).

## Faults

| Fault | Fix | Test that fails without it |
|---|---|---|
| A pack's age came from its commit time, which stays ahead after one wrong `Date`. No later pack was emptied by age. | Packs take the store's time at their upload, and a future time counts as age. | `packsAreEmptiedAlthoughTheStoreClockWasOnceAhead` |
| A refused table read after compaction's upload left the outputs and their intents until the next takeover. | The read is in the step that abandons them. | `outputIsDeletedIfATableReadIsRefusedAfterItsUpload` |
| Writer expiry began at a random serial, usually above all segment ids, and then slept an hour. Shorter epochs expired almost nothing. | The first sweep wraps around. | `writersExpireAlthoughEveryEpochIsShorterThanTheSweepInterval` |
| Writer expiry and marking held 4,000 whole writer rows of up to 32 KB. | They keep keys and times. | None |
| Neither fsck nor the simulation could see truncated extents that marking had missed. | `MarkingCheck` | The mutant `truncated-extents-stay` |
| fsck compared only the garbage table's marks with the references. | It compares the journal's too. | `reportsAReferencedChunkThatTheJournalMarks` |
| The simulated writer retried `SEQUENCE_TOO_OLD` forever, which follows the expiry of a cached writer's row. | It is final, and `OnlyIdleWritersExpire` checks its cause. | |

## Structure

- `gc` had three jobs. `retention` and `audit` are now packages, and `BackgroundWork` starts the jobs without a second facade.
- `fsck` also held export and the decoder, which are now in `inspect`. Export uses `Snapshot` instead of a replay of its own.
- `PacedDeleter` sends the requests, and `Collector` keeps the queue and the retries.
- Tests are grouped by subject, and lookups by time have their own invariant.

## Left as it is

- `LogReplayCheck` replays the log by itself, since it must report a gap where `Snapshot` throws.
- A chunk stays until its last byte is truncated.
- The simulation does not require retention to act; `RetentionTest` bounds how late it is.
- A step of the simulated store's clock reaches every estimate at once. A delayed step would overlap the next step of a node's
  clock, and two wrong clocks cannot be detected.
