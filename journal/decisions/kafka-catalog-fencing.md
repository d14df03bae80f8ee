# Fencing between Kafka's catalog and its partitions

## Problem

A topic's entry and its partitions are in different containers, were joined by name, and both stored the limits of retention. Eleven reproduced bugs followed: a name returns after a
recovery, a restore or a creation, a paused node acts on an old entry, and a backup captures halves that disagree.

## Options

| Question | Option | Outcome |
|---|---|---|
| What fences a change of a partition? | A new incarnation and settings version in each partition, checked by every operation | Not built. It needs new conditions on three operations, a step in every import, and a gate for rolling upgrades |
| | The segment id and the retention version, read before the entry is confirmed | **Chosen.** Both exist and never return. Only `DeleteSegment` needed a new condition |
| What fences an append? | The incarnation as a condition of each append | Not built |
| | The origin that a leader's first append already stores under the segment's id | **Chosen.** A copy has a new id, so it has no origin, and needs one read of the catalog. A written partition loads without the catalog |
| What keeps retention from removing too much? | Lengthen the partitions before the entry, shorten them after it, and reconcile before retention resumes | Rejected on paper. Two concurrent changes need an intent in the entry, and a repair, a promotion, an upgrade, an import and a native request each need their own barrier |
| | Retention reads the entry before it truncates | **Chosen.** One check covers all of those, also for topics of format 8. Reconciling is then needed only so that records do expire |
| Entry or segments first? | Segments first, with a cleanup of the losers | Replaced. A hold refuses the cleanup, and nothing records that it is due |
| | Entry first | **Chosen.** A restore needs the creation of missing partitions anyway |
| A listed partition is missing | Always create it | Rejected. After a mistaken deletion, the empty successor takes the name from `segment recover`, and reuses offsets |
| | Create it unless it is recoverable, and back the catalog up last | **Chosen** |

The entry's encoding is unchanged, so nodes of version 0.3 read it during an upgrade.

## Wrong guesses

- Deleting by segment id seemed to fence a paused deletion. It does not if an operator recovers a partition while the entry is still deleting: the paused node then holds the id of the copy.
- Letting a recovery cancel an unfinished deletion looked harmless. The partitions that were not yet deleted keep their origins, so a leader with an old entry could append to them while the topic is deleted. A recovery still waits for the deletion.
- The simulation's first failures, in 6 of 40 seeds, were in its operator, which chose a partition's source before a second deletion had removed the current segment. `segment recover` also chooses its sources when it starts, so run it after the deletion has finished.

No rule of the log, of epochs or of garbage collection changed, so the Spin models did not. `CatalogSimulationTest` and the mutants `kafka-catalog-*` cover the new rules.
