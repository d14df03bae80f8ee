# `repair` gave up bytes that an unreferenced chunk held

**Found by** an independent model tester of the operator's tools, on real processes.

**Symptom.** Two buckets were backed up with a compaction between them. After the restore, `repair` reported ranges as lost that a restored pack or segment chunk held intact.

**Cause.** With intact metadata the repair did not list, because such metadata names every copy of a byte. That is false if the metadata and the chunks have different ages.

**Fix.** If a pack, segment or log chunk is damaged, `SpareChunks` lists the container, and offers each overlapping extent for the damaged range only. It never raises
a segment's length, since the rest of that chunk may be from the discarded history. Offsets are reused only after a skipped epoch, so `RestorePoints` permits
the replacement unless one lies between the spare chunk and a later damaged one. A damaged epoch record counts as skipped.

**Sibling.** With damaged metadata, the repair used the chunks of skipped epochs, and marked chunks from before a restore, as ordinary fallbacks. They could supply
discarded bytes and extend a segment. It now ignores the former, and uses the latter only as spares.

**Rejected.** Treating all listed chunks as sources, as after the loss of a table, would have had that effect in every repair.

**Limit.** [With a lost table chunk](bug-repair-restores-discarded-bytes.md), the orphans of the restored epoch still pass for live chunks until the audit.
An unreferenced log chunk is not used, since it may never have been committed.

**Cost.** Such a repair lists the container, and reads the footers of its packs and of the damaged segments' earlier chunks. Every repair reads all epoch records. The uncollected input
of a compaction across a restore no longer replaces its lost output.

**Test.** `RestoredStoreRepairTest`.
