# A container with many long names ends every node that owns it (open)

- **Found by** an independent model tester of the storage layer.
- **Symptom.** With about 800,000 names of 255 bytes in one container, its owner exits with `OutOfMemoryError`, and so does each successor.
  1.2 million names of 24 bytes pass.
- **Cause.** A chunk's bounds must reveal no name, so `TableChunkBuilder` never splits the names table. A merge holds that chunk twice on the
  heap, and is charged for at most four chunks of 8 MiB. Each takeover starts the same merge.
- **Tried.** No fix yet. A limit on creates would not open a container that is already too large; that needs a split at bounds that
  reveal no text, or a merge that builds its output outside the heap.
- **Test.** `MergeHeapTest`, an expected failure.
