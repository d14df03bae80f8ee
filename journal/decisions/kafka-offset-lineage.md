# What a committed offset refers to

## Problem

A restore or a repair reuses offsets. A group skipped records after a repair, which keeps the topic's id, and after a restore if a clock was behind.

## Options

All were compared on paper; none was timed.

| Question | Option | Outcome |
|---|---|---|
| What does an offset store? | The segment's id | Rejected. An id without appends, or one that a later restore has abandoned, is in no list of origins, so the offset could only be lowered to 0 |
| | All ids of the segment with their first offsets | **Chosen.** Two such lineages agree below the lowest offset of an id that only one has. That needs no clock and no order of ids |
| Where? | A new record type | Rejected. Version 0.3 could not load the group during an upgrade |
| | A tagged field of Kafka's record | **Chosen.** Version 0.3 keeps and ignores it |
| When is it read? | Before the commit | Rejected. Commits would not overlap, and would fail with any partition |
| | From a cache | Rejected. A reset after a repair would be lowered although it is current |
| | During the commit, with a second append if it has changed | **Chosen.** Until then the offset has its predecessor's lineage, which can only lower it |
| How does `OffsetFetch` learn of a repair? | The repair changes the topic's id | Rejected. A repair of one container cannot write the catalog atomically |
| | It looks each segment up | **Chosen.** More than 8 partitions of a topic in a container share a listing |

## Limits

- `OffsetFetch` is unavailable while a requested partition is. A repair happens exactly then, so the stored offset is no safe substitute.
- A consumer that keeps running through a repair or restore keeps its position in memory. [Leader epochs](kafka-leader-epochs.md) let most clients detect the divergence.
