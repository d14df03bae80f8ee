# After a restore, the audit deleted the only copy of some bytes

- **Found by** an independent model tester of the operator's tools.
- **Symptom:** a compaction ran between the backups of two buckets. `repair` reported ranges as lost whose other chunk the audit had just deleted.
- **Cause:** the restored metadata referenced one of the two chunks, and the backups had the other. The documented restore ran the audit before the repair, and so did each new owner.
- **Fix:** the audit quarantines the unreferenced table, pack and segment chunks of an epoch that a skipped one follows. A [later fix](bug-audit-deletes-earlier-epoch-copy.md) covers the other epochs.
- **Cost:** up to two GETs for each fenced epoch with such orphans on a page. They occupy space until `repair --release-quarantine`.
- **Test:** `RestoreTest.auditKeepsTheUnreferencedChunksOfTheRestoredEpoch`, and the mutant `audit-deletes-restored-chunks`.
