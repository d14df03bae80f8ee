# `flush` deadlocked under a lock that a callback needs

- **Found by** a model's review of the client.
- **Symptom.** `flush` and `close` never returned if their caller held a lock that the callback of an earlier append needed.
- **Cause.** One thread completes all futures in order and runs their callbacks, and `flush` waited for the last future. A writer also sends only
  4,096 appends beyond its last callback, so a longer backlog timed out under such a lock, in `append` and `awaitUploadWindow` too.
- **Fix.** `flush` first waits for the results on the event loop, and then for the futures. While any thread waits for appends,
  `CallbackDeadlockDetector` follows the owners of the locks that a stalled callback needs. If they lead to a waiting thread, that thread skips its second wait,
  and the backlog is sent. `client.close` does the same. The JVM reports no owner for a semaphore, a read lock, a future or a virtual thread's monitor, so the second wait
  also ends when one callback has run for the request timeout. A backlog above 4,096 appends still times out in that case.
- **Rejected.** Never waiting for the futures, or only briefly: the released documentation promises that earlier callbacks have run, however slow they are.
  Completing the futures on the caller's thread would run callbacks concurrently and out of order.
- **Cost.** A `flush` under such a lock takes up to 100 ms longer, and returns before its futures complete. Meanwhile the node keeps only each writer's
  latest 4,096 offsets. A writer has two more small objects.
- **Tests.** In `ConcurrentUseTest`: `flushReturnsUnderAMonitorThatAnEarlierCallbackNeeds`, `flushUnderALockOfACallbackSendsMoreThanOneWindow` and
  `flushReturnsWhileCallbackOfEarlierAppendIsBlocked`. As an expected failure, the last demanded a return within 1 s although its callback waits for a future
  and not for a lock. That contradicts the promise above, which `flushWaitsForCallbackThatNeedsALockOfAnotherThread` now checks, so it tests the timeout instead.
  The first test has the bound of 1 s, with a real lock.
