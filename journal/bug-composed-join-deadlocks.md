# `join` of a composed future deadlocked in a callback

Found by an independent model tester of the clients.
The client promises an `IllegalStateException` instead.

**Cause.** The check looked only at the first future of a chain, which was complete.

**Fix.** It follows the future that `thenCompose` waits for. Other combinations, such as `allOf`, are not detected.

**Cost.** Two small objects for each composed stage.

**Test.** `ConcurrentUseTest`.
