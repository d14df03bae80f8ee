# A node could overtake the repair of a last journal record

- **Closed** by [repair by proof](../decisions/repair-by-proof.md). A terminal record ends the history before anything is read. If a node claims that epoch first, the repair ends the node's epoch and keeps the reported key. `ReportedKeyRepairTest` and `model/terminal_record.pml` check it. The rest of this entry describes the earlier repair.

**Found by** the model developers, by reasoning, and reproduced in a simulated test.

**Symptom.** During `repair --object` with the next journal key, a node claimed the next epoch. The key was then no longer free, and the repair ended without a report.

**Cause.** A repair reserves a container with an ordinary takeover. That would mark the intents which the lost record has published, so this repair reserved nothing.

**Fix.** The repair first creates an invalid record in the lost slot, as it does for a lost epoch record. Every takeover fails on it until a repair commits. The create
is conditional, so it never replaces a record that the owner writes first.

**Limit.** If a contender has already sealed the slot, it can still claim the epoch first. So can one during the repair of a reported last log chunk, unless the
cluster's evidence shows that loss.

**Cost.** After an interruption, the container stays `DAMAGED` until `repair` runs again.

**Test.** `ReportedKeyRepairTest.nodeCannotOvertakeTheRepairOfAReportedJournalSlot`.
