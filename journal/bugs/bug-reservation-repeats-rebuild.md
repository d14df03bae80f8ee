# A late request of a reservation made a repair start again, and leak chunks

- **Found by** a simulated test of the repair with three log buckets.
- **Symptom.** After a successful repair, `fsck` reported leaked chunks until the next audit.
- **Cause.** The reservation sealed the log in a majority. Its GET in the third bucket ended during the rebuild, and counted as an absence on which the rebuild relied. The listing then showed
  the third seal, so the repair started again. Its second reservation claimed the epoch in which the first rebuild had written.
- **Fix.** The reservation records its absences separately. A repair that starts again for another reason can still leave orphans for the audit.
- **Test.** `LostChunkBucketTest.repairCopiesEveryAcknowledgedByteOutOfARetiredBucket`.
