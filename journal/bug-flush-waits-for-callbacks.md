# `flush` deadlocks under a lock that a callback needs (open)

- **Found by** a model's review of the client.
- **Symptom.** `flush` and `close` never return if their caller holds a lock that the callback of an earlier append needs.
- **Cause.** One thread completes all futures in order and runs their callbacks, and `flush` waits for the last future.
- **Tried.** No fix yet.
- **Test.** `ConcurrentUseTest.flushReturnsWhileCallbackOfEarlierAppendIsBlocked`, an expected failure.
