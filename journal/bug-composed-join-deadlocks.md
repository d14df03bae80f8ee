# `join` of a composed future deadlocked in a callback (partly open)

Found by an independent model tester of the clients.
The client promises an `IllegalStateException` instead.

**Cause.** The check looked only at the first future of a chain, which was complete.

**Fix.** It follows the future that `thenCompose` waits for.

**Still open.** `thenCombine`, `thenComposeAsync`, `exceptionallyCompose` and `allOf` are not followed, and deadlock.

**Cost.** Two small objects for each composed stage.

**Test.** `ConcurrentUseTest`, in which `callbackThatJoinsACombinedStageFails` is an expected failure.
