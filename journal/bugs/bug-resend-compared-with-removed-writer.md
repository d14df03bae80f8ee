# A resend was compared with the append of a removed writer

- **Found by** an independent model tester, in the fix of [the append behind a mismatched resend](bug-api-steps-omit-resend-rule.md). No release has that fix.
- **Symptom.** A writer id was opened again after `RemoveWriter`, and an append was resent before it had committed. The resend got `RESEND_MISMATCH`,
  or the removed writer's offset if the payloads were equal: 10 of 10 attempts on one node.
- **Cause.** `DuplicateLookup` takes the first append that it finds with the sequence and no later generation. That is the original only if the snapshot has the original, which the comparison before the commit did not check.
- **Fix.** That comparison counts only if the writer has the resend's generation in the snapshot, and has reached its sequence. Other resends are compared after their commit.
  The search notes the writer's position as it goes, so it reads nothing more. `Snapshot.loadWriters` would have added a table read to each comparison, while the container's queue waits.
- **The same mistake elsewhere.** The search read each log chunk from its oldest operation, also after the commit. It found the removed writer's append first if one chunk had both. It now starts with the newest.
  An uncommitted removal or import changes the generation, so the new check covers it. Segment ids are not reused, and a deletion or a fence that precedes the resend refuses it before its comparison is used.
- **Tests.** The three tests of `DuplicateAppendTest` with `NotComparedWith` in their names. All six cases failed before the fix.
