# The Node.js example stored other bytes than its input

- **Found by** an independent model tester of the clients.
- **Symptom.** Invalid UTF-8 was stored as replacement characters, and a CR as LF, with exit code 0.
- **Cause.** `readline` decodes UTF-8, and also ends a line at a CR.
- **Fix.** The example splits at LF, and preserves every byte.
- **Cost.** None.
- **Test.** `examples/test`.
