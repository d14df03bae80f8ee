# One failing format bucket blocked containers that had nothing in it

**Found by** an independent model tester.

**Symptom.** With one of four format buckets down, two thirds of the unaffected takeovers waited.

**Cause.** `EpochSearch` also waited for the record after the next, and for two keys of formats 1 and 2, which hash to any bucket.

**Fix.** After an epoch of format 3 or later, it abandons those probes in an unreachable bucket. A search from an outdated hint still needs all format buckets.

**Cost.** During such an outage, only evidence shows the loss of both the next record and its journal slot 1.

**Test.** `BlockedContainerTest.bucketOutageStopsNoTakeoverOfAContainerInOtherBuckets`.
