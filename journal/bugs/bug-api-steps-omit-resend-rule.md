# The steps for raw clients omitted a rule for resends

- **Found by** an independent model tester of the clients, who followed `docs/api.md` from Python.
- **Symptom.** A new append that was pipelined behind a resend with another payload was stored, although the document promised `SEQUENCE_GAP`.
- **Cause.** A node compares a resend with the stored bytes asynchronously. The Java client therefore holds new appends until its resends
  have succeeded, but only its own document had that rule.
- **Fix.** The steps for raw clients have it too. The node is unchanged: the new append has the writer's next sequence, and its reply says that it was stored.
- **Open.** Three changes of the node were considered, and none was built. Comparing at once needs the fingerprints of up to 4,096 appends of each writer in memory. Waiting for the comparison stops the container's
  queue for a commit and a lookup. Refusing the new append as retryable fails raw clients whose resends match.
- **Test.** `WriterLifetimeTest.appendBehindAMismatchedResendIsNotStored` is expected to fail.
