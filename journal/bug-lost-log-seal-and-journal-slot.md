# A fenced owner acknowledges after the loss of its log seal and a journal slot (open)

- **Found by** a model's review of [the fix for a lost log seal](bug-lost-log-seal.md), and reproduced in a simulated test.
- **Symptom.** With one log copy, the store loses an owner's last journal record before a takeover, and its log seal afterwards. The fenced owner then
  acknowledges an append that its successor lacks. By reasoning, the loss of a journal seal instead of the record has the same effect.
- **Cause.** The owner confirms a commit by reading the second journal slot after its last record. Without that record, the successor's two seals start one slot
  earlier, so that slot stays free.
- **Tried.** No fix yet. Reading the first slot too would cover one lost journal object, for another GET in each commit.
- **Test.** `JournalLossTest.fencedOwnerCommitsNothingAfterTheLossOfItsLastRecordAndItsLogSeal`, an expected failure.
