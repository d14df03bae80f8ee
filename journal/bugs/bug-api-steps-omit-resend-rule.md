# The steps for raw clients omitted a rule for resends

- **Found by** an independent model tester of the clients, who followed `docs/api.md` from Python.
- **Symptom.** A new append that was pipelined behind a resend with another payload was stored, although the document promised `SEQUENCE_GAP`.
- **Cause.** A node compares a resend with the stored bytes asynchronously. The Java client therefore holds new appends until its resends
  have succeeded, but only its own document had that rule.
- **Fix.** The steps for raw clients have it too. The node is unchanged: the new append has the writer's next sequence, and its reply says that it was stored.
- **Test.** None, since only the document changed.
