# A lost table chunk hides the intact chunks of a retired bucket (open)

- **Found by** an independent model tester of [the repair of a retired chunk bucket](bug-chunk-bucket-without-identity.md), on real processes.
- **Symptom.** A table chunk in the format bucket was corrupt too. `repair` dropped 8 segments whose chunks the retired bucket still had, and reported only `segmentsMayBeMissing`.
- **Cause,** by the code. `RetiredChunks.includeChunks` lists the retired bucket only if a damaged key or the journal is in it. The lost rows named all such keys.
- **Tried.** No fix. Listing it after every loss of a row would also show chunks that have died since an earlier repair, because nothing collects that bucket.
- **Test.** `LostChunkBucketTest.repairCopiesThePacksOfARetiredBucketWhoseRowsAreLost`, an expected failure.
