# A repair that loses a hold does not suspend later segments

- **Found by** an independent model tester, on real processes.
- **Symptom.** The log chunk with a prefix's hold was deleted from the store before its checkpoint. After `repair`, retention truncated a segment that had been created after the hold.
- **Cause.** `SegmentDraft.replaySection` clears all doubts at a creation, since the surviving log has the segment's whole history. A hold is not part of that history.
- **Rejected.** Suspending these segments too would stop their writers after every lost log chunk, and would still omit those that are created after the repair.
- **Fix.** A container's retention is paused until `repair release`. That also replaces the separate rule for grace periods below.
  A repair that has lost operations or rules also sets a counter, with which the state machine refuses every truncation, deletion and erasure until the release, except of internal segments.
  Refusing after every repair was rejected, since truncating or deleting a damaged segment is how its operator continues. The counter is in the block that the first mutation reads anyway.
- **Fixed beside it.** A deleted segment cannot be suspended, so its grace period ended although the lost hold selected it. No period now ends before `repair release`.
  A deleted segment whose row survived only in an obsolete table chunk was purged without a report. It now stays recoverable.
- **Tests.** `RecoverableBytesRepairTest`, and `model/holds.pml`.
- **A lead.** A first version read the counter in every history. With it, seed 3 of `RepairSimulationTest.losesOnlyWhatTheDamagedObjectHeldWithAReplicatedLog` failed after the loss of one table chunk:
  a chunk of a segment that the checker did not expect went to lost+found, and was adopted. The lookup probably only changed the schedule. The failure was not diagnosed.
