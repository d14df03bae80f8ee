# The steps for raw clients omitted a rule for resends

- **Found by** an independent model tester of the clients, who followed `docs/api.md` from Python.
- **Symptom.** A new append that was pipelined behind a resend with another payload was stored, although the document promised `SEQUENCE_GAP`.
- **Cause.** A node compares a resend with the stored bytes asynchronously. The Java client therefore holds new appends until its resends
  have succeeded, but only its own document had that rule.
- **First fix.** The steps for raw clients got that rule, and the node was unchanged.
- **Fix.** A container compares the resends of its queued commands before it applies them, with one lookup, as it loads their rows. A mismatch is noted in the writer's cached row, and its new appends then get `SEQUENCE_GAP`.
  The lookup needs no commit, and replaces the one after it.
- **Cost.** The container's queue waits for that lookup: a search of the live log in memory, and a table block for an original that is already checkpointed. A command whose writers were not cached looks their rows up once more.
- **Rejected.** Keeping the fingerprints in memory takes up to 32 KB for each writer. Refusing the new append as retryable would make each client send its backlog twice after a crash.
- **Remains.** The comparison still follows the commit if the original has not committed yet, which needs two payloads for one sequence in one generation, or if its table block is damaged. The note [ends with a takeover or the eviction of the row](bug-mismatch-refusal-ends-at-takeover.md).
- **Regression.** The early comparison [could use a removed writer's append](bug-resend-compared-with-removed-writer.md).
- **Tests.** `WriterLifetimeTest.appendBehindAMismatchedResendIsNotStored` and `newGenerationAppendsAfterAMismatchedResend`.
