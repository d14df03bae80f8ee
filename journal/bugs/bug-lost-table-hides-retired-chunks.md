# A lost table chunk hid the intact chunks of a retired bucket

- **Closed** by [repair by proof](../decisions/repair-by-proof.md). The regression below is gone: a retired bucket supplies only bytes, never rows. `LostChunkBucketTest` has its scenario. The rest of this entry describes the earlier repair.
- **Found by** an independent model tester of [the repair from a retired chunk bucket](bug-chunk-bucket-without-identity.md).
- **Symptom.** With a corrupt table chunk in another bucket, `repair` dropped segments whose chunks were intact in the retired one.
- **Cause.** That bucket was listed only if the check had found a reference to it, and the references were in the damaged chunk.
- **Fix.** A damaged table chunk also makes the repair list it.
- **Cost.** If a retired bucket is never emptied, a later repair of a table chunk can restore segments from it that were deleted meanwhile.
- **Regression, open and without a test.** An independent model tester let the retired bucket answer only after the first repair, and then corrupted a block of segment rows.
  The second repair dropped 35 and 163 live segments, and reported only `segmentsMayBeMissing`. By the code, obsolete tables supply their former names, which
  `SurvivingRows.applyNames` finds unbound. Sparing an id that an exact name row binds is untried. The fix stays, since the old bug needed fewer faults and no omitted step.
- **Test.** `LostChunkBucketTest.repairCopiesThePacksOfARetiredBucketWhoseRowsAreLost`.
