# Retention by due time

## Problem

Each pass read every segment row, and cached each segment's oldest time for at most 100,000 segments. Two years of daily segments are 113,724 in a
container, which then made 62 table GETs a second while idle (`retention-rescans`).

## Options

Only the last was built.

- **A larger cache.** Every epoch would still read an extent of every segment, about 12,000 GETs, and the hottest container starts 40 epochs a day.
- **The oldest time in the segment row.** An epoch would scan only those rows, 8 MB, but the work still follows what exists.
- **A minimum for each range of ids.** One short policy makes its whole range due.
- **A queue by due time, in the tables.** Chosen.

## Design

A checkpoint cannot compute due times, since it must not wait for extents. It writes an entry that is due immediately, without a read, and only
if the policy changed, the segment was deleted, or an append went to an empty or oversized segment. Retention replaces that entry with the real time.
A segment that is due within a minute keeps its entry, so short policies cause no further writes.

Rescheduling races with checkpoints. The transaction therefore applies the checkpoint's own predicate to the row that was evaluated and the
current one. `fsck` checks that every segment has a timely entry, which makes it an invariant of the simulation; it catches both mutants.

Older formats, bulk loads and repairs have no queue. One backfill serves all three, so `repair` has no logic for it.

| Segments | GETs a second, first 5 minutes (backfill) | Afterwards |
|---|---|---|
| 113,724 | 41 | 0 |
| 1,137,240 | 75 | 0 |
