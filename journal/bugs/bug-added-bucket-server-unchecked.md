# Nodes did not test the server or the checksums of an added bucket

- **Found by** an independent model tester of the store checks.
- **Symptom:** a node acknowledged appends in a log bucket on SeaweedFS that format 3 had added, and in one that ignored checksums. A corrupted upload lost an append.
- **Cause:** those checks were written beside the [checks of added buckets](bug-unchecked-buckets.md), and ran only for format buckets and new ones.
- **Fix:** a node applies both to each added bucket. The checksum probe writes, so it follows the admission. At first a few appends could precede it; now every create in an active added bucket waits for these checks and for that of atomic creates. Reads do not wait, since a full bucket refuses the probes.
- **Cost:** a few requests for each added bucket at a start, which delay a node's first create in it.
- **Test:** `BucketSafetyTest.nodeRefusesAnAddedBucketWhoseServerLosesData`.
