# Marking read expired attributes serially, and again for each batch

A lead of an independent model tester, confirmed in the simulation.

**Cause.** The dry run that fills the cache looked up only extents in parallel, so the attributes of 250 segments took 262 round trips. Each batch of one segment also started at the marked offset,
and crossed the tombstones of all earlier batches: 737 bytes of reads for each of 400,000 attributes.

**Fix.** The whole dry run is parallel. The marker's cursor includes the expiry offset, in memory, which leaves 163 bytes, merges included.

**Tests.** `AttributeLoadTest.markingReadsTheExpiredAttributesOfManySegmentsInParallel` and `markingDoesNotCrossTheTombstonesOfItsEarlierBatches`.
