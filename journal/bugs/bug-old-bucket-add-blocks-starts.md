# `bucket add` of format 3 made a moved store unusable

- **Found by** an independent model tester of the operator's tools.
- **Symptom:** the old command succeeded on an upgraded and moved store, and then no node started.
- **Cause:** it read no object of format 4, and wrote an entry without a store id, which names the original.
- **Fix:** a copy that has no bucket record of format 4 gets one when it is accepted. A first attempt omitted the tagged field from an empty record, and the old command still read it.
- **Cost:** two PUTs and one epoch renewal after the first move.
- **Test:** `BucketOwnershipTest.acceptedCopyHasOneBucketRecordThatEditorsOfFormat3Refuse`.
