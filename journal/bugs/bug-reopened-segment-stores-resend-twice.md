# A resend can be stored twice after `repair resolve --reopen`

- **Found by** a model that listed the documented limits.
- **Symptom.** A writer that is opened on the segment's new id gets a last sequence below what is stored, and appends the rest again.
- **Cause.** The lost table chunk had the writer's row, and the pack that has its bytes survives. No other object has the sequence once the log is collected.
- **Open.** The sequence cannot be recovered, so a fix must refuse the writer. These were designed, and none was built:

| Option | Obstacle |
|---|---|
| Refuse the writers whose rows may be outdated | Most have lost nothing. A writer whose only row is lost looks like a new one, so it still starts at 0 |
| Refuse every writer id that its client does not declare as new | Released clients could never write the segment again |
| Store the writers' sequences in each pack | Complete. It needs a new format, and adds about 25 bytes for each active writer to every checkpoint. Compaction would have to keep them |

- **Test.** `LostMetadataRepairTest.writerThatResumesAfterAReopeningStoresNoAppendTwice` is expected to fail.
