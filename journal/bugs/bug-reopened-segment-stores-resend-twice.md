# A resend can be stored twice after `repair resolve --reopen` (fixed in part)

- **Found by** a model that listed the documented limits.
- **Symptom.** A writer that was opened on the segment's new id got a last sequence below what is stored, and appended the rest again.
- **Cause.** The lost table chunk had the writer's row, and the pack that has its bytes survives. No other object has the sequence once the log is collected.
- **Fix.** A repair marks a writer as unproved if a lost object may have had a later sequence, and a chunk has bytes after its last known append that no surviving row accounts for.
  `OpenWriter` and new appends then fail with `DATA_CORRUPTED`. Writers of a segment to which the lost checkpoint appended nothing resume as before. Kafka's writer is exempt, since it resumes from the content.
- **Open.** A writer of which no row and no log operation survives looks like a new one, and starts at 0.

| Option | Obstacle |
|---|---|
| Refuse every writer id that its client does not declare as new | Released clients could never write the segment again |
| Store the writers' sequences in each chunk's footer | Designed against the code, and not built. A chunk's size is computed from its rows, by the accounting of garbage and of dead bytes in packs, by backups and by the benchmark's verifier. Merges of packs would have to read the writers of each segment. It also adds 25 bytes to each extent of a slow segment, whose write amplification already misses its target |
| Store each table chunk twice | Complete for one lost object. Every collector, audit, pin, backup and erasure would have to know the second key |

- **Tests.** `LostMetadataRepairTest.writerThatResumesAfterAReopeningStoresNoAppendTwice` and `writerResumesAfterAReopeningIfTheLostCheckpointHadNoAppendToItsSegment`.
  `writerWhoseOnlyRowIsLostStoresNoAppendTwiceAfterAReopening` is an expected failure.

**A gap in the fix.** An independent model tester stored a resend twice although the writer's earlier row had survived: its later appends were truncated and collected, and only readable bytes counted as possibly the writer's.
All bytes below the live log now count. The first attempt added only the truncated ones, and failed, since the repair had lost the truncation too. The test is `LostMetadataRepairTest.writerWhoseLaterAppendIsLostWithItsRowIsRefusedAfterAReopening`.
