# After the loss of a few last journal records, a repaired container stayed closed

- **Closed** by [repair by proof](../decisions/repair-by-proof.md). A repair starts a new history, which no earlier position blocks, and suspends instead of sealing. A loss that leaves no trace in the store still needs the key that the node reports. The rest of this entry describes the earlier repair.
- **Found by** an independent model tester of [the fix for a lost journal tail](bug-repair-discards-lost-journal-tail.md).
- **Symptom.** The store lost the last 3 to 5 journal records. `repair` exited with 0, and 2 of 31 containers kept answering `DATA_CORRUPTED`.
- **Cause.** The lost records had checkpointed and collected the whole log. No object stated its end, so the repair recorded a lower one than the cluster's evidence had.
- **Fix.** From format 5, each checkpoint writes its log end into its table chunk, and the repair uses it. If nothing shows the lost records, the repair cannot use that chunk.
  It then finds that the chunk is newer than all surviving state, and seals and reports the segments, which also satisfies the evidence.
- **Sibling.** Without the intents in the lost records, the repair did not find the checkpoint's packs, and gave up their bytes. It now lists the store whenever a log chunk counts as lost.
- **Failed attempt.** Sealing after every such checkpoint needs no new field, but contradicts `recoversACheckpointWhoseJournalRecordsAndLogAreGone`.
- **Result.** Seeded histories that lost 1 to 9 last records were repaired with and without `--object`. Before, 22 of 704 stayed closed after a repair, and 3 lost bytes. Now none of 720 does.
- **Without `--object`.** If a log chunk is missing, a chunk without an intent in the journal's bucket now proves the lost records. The repair then uses their checkpoints, and seals nothing.
- **Failed attempt.** Doing so also after a table merge. In 4 of 1,200 mixed backups, the repair then used a merge of which [one output was lost](bug-repair-hides-lost-table-chunk.md), so it still seals the segments there.
- **Limits.** If no object shows any damage, `repair` still does nothing without the journal key that the node reports. A chunk in another bucket proves nothing, since a later backup of that bucket has it too. An epoch from before format 5 can still need a second `repair --object`.
- **Cost.** Two rows in each checkpoint, and format 5. If the table chunk with the counters is lost while the live log is empty and an uncollected chunk repeats them, all segments are sealed.
- **Tests.** In `LostTailTest`: `containerServesAfterTheRepairOfALostJournalTailWithoutMarkers` and `repairKeepsTheBytesOfACheckpointWhoseRecordsAreLostWithoutATrace`.
  `repairWithoutAReportedKeyUsesTheCheckpointsOfAShortLostJournalTail`. `repairWithoutAReportedKeyUsesTheMergeOfALostJournalTail` is an expected failure for the seals. No test shows the leaked tables or restored segments after longer runs.
