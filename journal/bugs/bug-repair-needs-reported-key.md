# `repair` misses a short lost journal tail without `--object` (open)

- **Symptom.** The last journal records of a crashed owner are lost. Nodes report the container as `DAMAGED`, but `repair` finds no damage and writes nothing.
- **Cause.** No progress marker or unreferenced table chunk shows such a loss. Only the committed position does, and `repair` does not read ZooKeeper.
- **Workaround.** Pass the key from the node's error to `--object`. The test's segment then has all its bytes.
- **Test.** `LostTailTest.repairWithoutAReportedKeyFindsEveryLostJournalTail`, an expected failure. It loses 2 to 12 records of one history, and the repair misses the loss of 2, 4 and 5.

## Before a node has found the loss

A prototype created a progress marker with every journal record instead of every eighth, and required all records below it. Each figure is one run of that test.

| Markers | Missed losses | PUTs of markers for each record |
|---|---|---|
| Every eighth record | 3 of 11 | 0.11 |
| Every record | 0 of 11 | 2.3 |

It was not kept. It triples the journal's PUTs and changes the meaning of a marker's key, and it only moves the case: a store that loses its latest objects loses their markers too.
`PositionReportTest.toolsFindTheLossOfTheLastJournalRecords` leaves a store that equals an earlier, intact one in every byte, so no command that reads only the store can find every such loss.
No byte is served wrongly meanwhile, and the first node that tries to open the container makes the loss visible to the tools.

## After a node has found the loss

This case is fixed, and with it `fsck`'s pass of a store that has lost its last log chunk.

| Option | Verdict |
|---|---|
| Give the tools ZooKeeper's address | Complete, but the commands would still pass the store by default |
| Put the position in the contender's fences | A takeover fails before its fences, and changing that order would change the rules of fencing |
| Store the lost key | After that object's return, it would hide a second lost slot |
| **Store the committed position after the failure** | Chosen (`PositionReports`). It stays true, so nothing has to delete it, and no takeover reads it |

- The report has the key of a third fence, which released versions keep as permanent and do not list as unknown.
- A store that lacks a whole epoch gets no report, since a node must not write in a copy that no operator has accepted.
- **Cost.** One GET for each container in `fsck`, one conditional PUT for each failed takeover of this kind, and one permanent object for each such epoch.
- **Tests.** `PositionReportTest`.
