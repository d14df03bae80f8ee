# Histories

## Problem

A restore continued under the keys and segment ids of its original. A chunk that an operator put back from the discarded history passed its checksums, and a
stored segment id read, and then deleted, a segment that was created after the restore. Skipping the discarded epochs needed ZooKeeper or a listing to know them,
and cost one sequential PUT for each. Nodes also ran before `repair`, so a compaction could delete the only copy of some bytes.

## Keys

| Option | Changes | Verdict |
|---|---|---|
| A 128-bit id in each key, `c7/H<id>/E3/...` | Every key class, its binary encoding, and about 110 calls of `format()`, each of which would need the lineage | Rejected for its size |
| A store decorator that rewrites keys | Little code, but checksums would not cover the history, and errors would name keys that do not exist | Rejected |
| A random jump of the epoch number | The search for the latest epoch, and whatever loops over epochs or multiplies them | Chosen |

The design had dismissed a jump because epoch records are consecutive, and because two restores of one backup would collide. A terminal record that names the
next first epoch answers the first objection, and a random jump of 2^42 to 2^43 the second: two histories of 10,000 epochs overlap with a probability of 5e-9. That is
weaker than 128 bits, but stronger than the segment ids, and 1,000 histories stay below 2^53. Aligning histories to a power of two would have made the history a function
of the epoch, but left only 18 random bits.

Two restores of one copy still write the same five keys: two fences, the terminal record, its journal slot 1 and the history record. None holds a byte of a segment. The terminal
record alone was not enough: putting back the discarded record of that epoch would return the container to the old history. Hence the history record. A search reads it beside its
first probes, so the round trips of a takeover in the root history are unchanged, and one with an exact hint makes no further request.

**Wrong guess.** I searched for arithmetic on epochs, and expected to have found all of it. The first test failed with an overflow in `NameVersions`, which multiplies the epoch by 2^28.
Versions are now compared modulo 2^63. A second trap was the hint: after a failover it names the epoch after the last known one, which can be a terminal record, and a prefetch would have recovered its empty snapshot.

## Segment ids

The design had an alias row for each segment. That is a table lookup on the path of each append, in the row cache and in the order of commands. Instead, a public id is the stored id plus
a random shift of its history, so the translation is arithmetic. Rows, log operations, keys and checksums keep the stored id. The fork lengths are read only to explain an error or answer a lookup.
A repair can renew single ids; an owner keeps those in a sorted array.

A command that waits for a takeover cannot be translated yet, so commands are translated when they reach an owner. An outdated id becomes one that no segment has. The command then fails
linearizably and without an effect, and a query replaces the error. An instance that would serve a second history terminates instead.

A read that crosses the fork fails there. Ending it normally would have told an `InputStream` that the segment had no more bytes.

## Import

| Option | Verdict |
|---|---|
| The node that answers `accept-restore` imports all containers | It would write before its ensemble has the store, race with the acceptance of restored added buckets, and list a whole store from one node |
| Each container's node imports it, on a flag in ZooKeeper | A loss of ZooKeeper's data during the import would let the rest serve under their old ids |
| The same, on a record in the store | Chosen |

The inspection counts the listed keys that the tables reference, and compares that with the number of references, so its memory does not grow with the chunks. An unreferenced chunk
does not make a copy inconsistent by itself: any copy of a running store has some that were marked and collected meanwhile. Only its footer tells, by bytes beyond a segment's length.

An inconsistent copy is not repaired in the node, whose heap has no share for a rebuild. The import ends its history and records that all ids must be renewed, and `repair` finishes it.

In the simulator, one container of 1,000,000 segments was imported in 8.4 s of simulated time, within a heap of 500 MB that also held the store. The first version kept every segment's row and a report
entry until the commit, an estimated 400 bytes each; it was changed to one scan before that run. A container of 500,000 chunks took 10,004 listing pages (the simulator's have 50 keys), 2,508 GETs and 323 s.

The first restore simulation did not catch the mutant that ignores missing chunks within its 25 seeds. A mode that copies the data chunks before the metadata does.

## Positions from before a history

An independent model tester found two faults in the rule that compares a committed position with a later history.

- A history that renews all ids is safe for any position, so the rule accepted it. The check of a move used the same rule, and the production ZooKeeper took the restore of an old backup
  for a complete copy, after which it refused the original. Safe is not complete: a move now refuses such a history.
- A position in an epoch after the history's parent was compared only by its log offset. An idle epoch has offset 0, so the repair of a stale copy reused the offsets of the epoch before it. Any later epoch is now refused.

## What stays of the skipped epochs

Stores that released versions restored have such records, so they are still read, and the audit still quarantines an unreferenced chunk from before one. The design wanted the upgrade to pin all
keys below a skipped epoch instead. That would stop retention from freeing space in every store that was ever restored, until an operator noticed, and it needs more code than the check.
