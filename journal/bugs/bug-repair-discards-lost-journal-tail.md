# `repair` discarded the checkpoints of a lost journal tail (fixed)

- **Found by** an independent model tester of [the progress markers](bug-lost-run-of-slots.md).
- **Symptom.** The store lost the last 10 journal records. After `repair`, a sealed segment was open and a created one was absent, without a report.
  If the lost checkpoints had collected the whole log, nodes kept answering `DATA_CORRUPTED` after a successful repair.
- **Cause.** `repair` did not read the markers, and took the first missing record for the only one. It rejected every table chunk whose intent was in a later record.
  The test asserted only that no offset was reused, which also held for an absent segment or a damaged container.
- **Fix.** `repair` seals the journal above the highest marker. If the last known record is unreadable, any unmarked table chunk of the epoch may be live.
  If a marker proves a lost tail and no log chunk follows the last checkpoint, a collected log cannot be told from a lost one, so all segments are sealed and reported.
- **Siblings.** `repair` ignored the journal's committed log offset, so a damaged journal record hid a lost log tail. It also ignored a journal key in `--object`
  if the shortened journal listed a collected chunk.
- **Rejected.** Accepting any log end without seals would reuse offsets if the log's tail was lost too. Not built: a log end in the tables, which would make
  those seals unnecessary where the cluster's evidence survives, but changes the format.
- **Cost.** One listing, and those seals. Without a marker or `--object`, the checkpoints of up to 9 lost records are still ignored, and the chunks that they replaced are reported as lost.
- **Tests.** In `LostTailTest`: `repairOfALostJournalTailKeepsAllItsCheckpoints`, `longRunWithoutASurvivorStopsTheTakeover` and `damagedJournalRecordDoesNotHideALostLogTail`.
  The mutant `repair-ignores-progress-markers`.
