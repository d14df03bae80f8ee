# A copy accepted a writer that its original refused as unproved

- **Found by** an independent model tester, on real processes.
- **Symptom.** After `repair resolve --reopen`, a recovery or a restore of the segment opened [an unproved writer](bug-reopened-segment-stores-resend-twice.md) below its stored sequence, and its resend was stored twice.
- **Cause.** The export of a writer had no field for the mark.
- **Fix.** The export has a digest of 0 appends with the value 1, which no writer can have, and the import turns that into the mark. A new field would have needed a new format, and released clients would have dropped it.
- **Cost.** The copy has no digest of that writer, which cannot be opened anyway. An earlier node that imports the writer, or replays the import before its checkpoint, still drops the mark.
- **Test.** `LostMetadataRepairTest.copyRefusesAnUnprovedWriterOfItsOriginal`.
