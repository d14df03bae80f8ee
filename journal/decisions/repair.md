# Repair without a copy

[Repair by proof](repair-by-proof.md) has replaced this design.

## Problem

One flipped bit in a table chunk, a journal record or a live log header made its container unavailable until an intact copy was restored.
The only advice was to find one. Yet every pack and segment chunk names its segment and offsets, and journal records hold no user data.

## Decisions

**Rebuild all tables.** Patching them with a level-0 chunk writes less, but a damaged chunk cannot stay in the tree, and dropping it exposes the
outdated rows below. One streamed rewrite serves every kind of damage. With 5.8 million extents, the rewrite took about 25 s in a 768 MB
heap, and the whole command 54 s, on a busy machine and a store without latency. The emulator does not list its synthetic history, so that run did not
exercise a listing of millions of keys.

**Copy the live log into chunks.** An inherited log with a gap would need a second, tolerant replay in every node. The copy is at most 2 GiB.

**Merge rows without an order when a journal record is lost.** A table chunk records neither its level nor its age, and guessing what a lost
merge did has many cases. Every chunk describes only committed operations, even if it was never published, and the fields of segment and writer rows
only rise. Their maximum is therefore the latest value, and the loss of a journal or epoch record loses nothing.

**Copy bytes that two chunks hold.** Preferring the compacted chunk to its inputs is wrong if the lost object abandoned it: a paused collector may delete it
at any later time. A mark that survives is never revoked, for the same reason.

**Reserve the container.** A fenced node reopens within a second, so it would claim every epoch before a rewrite ends. Preparing the tables before
the fence fails too, because a busy owner publishes every second. A lock without a deadline would outlive a killed repair. The reservation affects only liveness.

**Seal all 544 possible log slots** if a lost record may have checkpointed the whole log. Nothing then shows which slot a paused owner writes next.

**Seal conservatively.** Writer rows can often show that a lost level-0 chunk held no append of a segment. They cannot show that it held no seal,
and reopening a sealed segment would give wrong answers to readers that saw its end.

**No correction of single bits by their CRC.** For other damage in a 32 KiB block, it would accept a wrong correction about once in 16,000.

## What the simulation found

Deleting or corrupting each object in turn found little, because uncollected garbage and overlapping levels duplicate most rows. A repair that ignored all
listed chunks passed three seeds. Half of the histories now collect shortly before the damage, one test damages freshly rebuilt tables, and one
damages an eighth of all objects. The faults were:

- A deleted segment returned under `lost+found/` from its dead extents in a pack. An intact names table or extent range now proves the deletion.
- That fix then discarded a segment whose name and row were lost, but whose extent rows were intact. This is the usual case in a large container.
- A corrupt log chunk before a free slot was taken for a checkpointed one when a journal record was lost too, so the loss was not reported.
