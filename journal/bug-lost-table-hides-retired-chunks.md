# A lost table chunk hid the intact chunks of a retired bucket

- **Found by** an independent model tester of [the repair from a retired chunk bucket](bug-chunk-bucket-without-identity.md).
- **Symptom.** With a corrupt table chunk in another bucket, `repair` dropped segments whose chunks were intact in the retired one.
- **Cause.** That bucket was listed only if the check had found a reference to it, and the references were in the damaged chunk.
- **Fix.** A damaged table chunk also makes the repair list it.
- **Cost.** If a retired bucket is never emptied, a later repair of a table chunk can restore segments from it that were deleted meanwhile.
- **Test.** `LostChunkBucketTest.repairCopiesThePacksOfARetiredBucketWhoseRowsAreLost`.
