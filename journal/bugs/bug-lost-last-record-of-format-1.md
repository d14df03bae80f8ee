# A takeover ignored the lost last journal record of a format 1 epoch

**Found by** an independent model tester of the operator's tools.

**Symptom.** An owner of 0.1.0 crashed after it had deleted checkpointed log chunks, and the store lost its last journal record. The successor
served without those appends, and collected the pack that held them.

**Cause.** A takeover assumes that nothing depends on the last record, but 0.1.0 collects that record's marks at once.

**Fix.** Before it seals an epoch of format 1 or 2, a node runs `IntentCheck`, which it now shares with `fsck`. The check also covers the lost record of a compaction
or a table merge, whose inputs are absent while its outputs are only intended. The container is then `DAMAGED`, and `repair` salvages the outputs.

[A lost checkpoint of log chunks without any append](bug-lost-checkpoint-without-appends.md) leaves only an intended table, and was fixed later.

**Cost.** The first takeover after an upgrade reads the journal and the log once more, and the footers of the intended chunks.

**Tests.** The three tests of format 1 in `JournalLossTest`.
