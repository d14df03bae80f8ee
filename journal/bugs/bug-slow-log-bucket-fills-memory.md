# Abandoned uploads to a slow log bucket filled the memory

**Found by** two independent model testers.

**Symptom.** With 16 MiB appends and one slow log bucket of three, a node refused appends, or acknowledged none for a minute.

**Cause.** Abandoning a third copy ended its retries, but the upload in flight retained the chunk after its checkpoint had released the charge.
Nothing limited those uploads.

**Fix.** A bucket's scheduler counts the bytes of cancelled log PUTs in flight. From 32 MiB on, further log PUTs wait in its queue, where their
cancellation frees them.

**Cost.** The slow bucket misses more copies. If another bucket fails meanwhile, appends first wait for those uploads.

**Test.** `StoreSchedulerTest.cancelledLogPutsToASlowBucketRetainBoundedMemory`.
