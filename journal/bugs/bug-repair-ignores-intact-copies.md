# The tools gave up bytes that had intact copies

Found by a model reviewer, and reproduced by an independent model tester of the recorded bugs.
With three log buckets, `repair` and `export` declared a damaged extent lost, and a retirement released the bucket of its intact copy.

**Cause.** A damaged extent names one copy of its log chunk, and the tools read only that one.

**Fix.** `ExtentReader.listCopies` serves nodes and tools alike. Each append may come from a different copy, and a copy that the store refuses to return stops the repair.

**Cost.** More GETs for a corrupt log chunk only.

**Test.** `LogCopyRepairTest`.
