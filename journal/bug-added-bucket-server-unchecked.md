# Nodes did not test the server or the checksums of an added bucket

- **Found by** an independent model tester of the store checks.
- **Symptom:** a node acknowledged appends in a log bucket on SeaweedFS that format 3 had added, and in one that ignored checksums. A corrupted upload lost an append.
- **Cause:** those checks were written beside the [checks of added buckets](bug-unchecked-buckets.md), and ran only for format buckets and new ones.
- **Fix:** a node applies both to each added bucket. The checksum probe writes, so it follows the admission, and a few appends may precede it.
- **Cost:** a few requests for each added bucket at a start.
- **Test:** `BucketSafetyTest.nodeRefusesAnAddedBucketWhoseServerLosesData`.
