# `repair` replaced a missing chunk with the bytes of another history

- **Found by** a model's review of [the fix for another epoch's copy](bug-audit-deletes-earlier-epoch-copy.md), which had caused it, and reproduced in a simulated test.
- **Symptom.** An older backup was restored and appended to, and then the metadata of a newer one. `repair` copied those appends in place of a missing chunk, and reported no loss.
- **Cause.** Every skipped epoch counted as a continuation of the restored history.
- **Fix.** Only the first of consecutive skipped epochs does. Every restore skips an epoch, so no other history can have owned that one.
- **Cost.** If the only copy is in a later discarded epoch, `repair` uses it only [after the first restore](bug-repair-ignores-discarded-compaction.md). Otherwise it stays quarantined.
- **Test.** `RestoredStoreRepairTest.chunkFromAnotherRestoreReplacesNoBytes`.
