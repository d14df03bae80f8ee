# The collector deleted a restored chunk while an epoch record was unreadable

- **Found by** the model author of `model/restored_chunks.pml`, and reproduced in a simulated test.
- **Symptom.** GETs of the skipped epoch's record failed after `accept-restore`. The collector deleted a marked pack that was [the only copy](bug-audit-deletes-earlier-epoch-copy.md) of its bytes.
- **Cause.** It learned of a restore only from the records that it read for the slots in its batch, and a failed read postponed only those slots.
- **Fix.** An inherited pack or segment chunk waits for the successor record of each epoch, from its own on, that has a marked slot.
- **Cost.** Its deletion waits during an outage of such a record's bucket.
- **Tests.** `RestoredStoreRepairTest.markedChunkStaysWhileTheSkippedRecordIsUnreadable`, that model, and the mutant `collect-without-epoch-record`.
