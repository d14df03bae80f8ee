# A container with many long names ended every node that owned it

- **Found by** an independent model tester of the storage layer.
- **Symptom.** With about 800,000 names of 255 bytes in one container, its owner exited with `OutOfMemoryError`, and so did each successor.
- **Cause.** A chunk's bounds must reveal no name, so `TableChunkBuilder` never split the names table. A merge held that chunk twice on the
  heap, and was charged for at most four chunks of 8 MiB. Each takeover started the same merge.
- **Fix.** Names are split like other rows. Their chunks have overlapping bounds, so a lookup searches their indexes, and a merge takes all of
  them together, which keeps their write order equal to their key order. The next merge of an existing large chunk splits it. A real node then created 1.5 million such names.
- **Rejected.** A limit on creates would not open a container that is already too large. Hashed keys would end listings by prefix.
- **Cost.** If a level's names fill n chunks, a cold lookup takes about log2(n) more serial GETs. A merge still rewrites all names of its levels.
- **Tests.** `MergeHeapTest`, and two cases of `TableModelTest`, which fail if a merge takes only some of those chunks.
