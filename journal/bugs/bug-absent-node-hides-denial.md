# A client with a removed token got no denial while one known node was absent

- **Found by** an independent model tester of the clients, with a rolling restart that removed a token and changed the ports.
- **Symptom.** Subscriptions stayed open without end, and requests timed out, instead of failing with `ACCESS_DENIED`.
- **Cause.** Without a working watch, a denial was permanent only if every node of the last routing update denied access. A denied client gets no further update.
  Calls to the absent node itself got no denial at all.
- **Fix.** Once a new watch has failed at every known node, and at least two of them denied it, each call that fails without effect gets that denial.
- **Cost.** As documented, a client that only one node accepts now fails while that node is unreachable, if two others refuse it.
- **Test.** `OwnerPathTest.denialIsPermanentAlthoughAKnownNodeIsAbsent`.
