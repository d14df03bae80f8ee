# `join` of a composed future deadlocked in a callback (partly open)

Found by an independent model tester of the clients.
The client promises an `IllegalStateException` instead.

**Cause.** The check looked only at the first future of a chain, which was complete.

**Fix.** It follows the stages that `thenCompose`, `exceptionallyCompose`, `thenCombine`, `thenAcceptBoth`, `runAfterBoth` and their asynchronous
variants wait for. It repeats every 50 ms while a callback waits, since a function on another executor can return its stage later.

Another independent model tester found that `join` of another stage of the callback's own future deadlocked too, since that stage was queued behind the callback.
That is open too. In commit bbae1683 `join` ran the remaining stages first, which deadlocked callbacks that had worked and entered their monitors again.
It was undone (`callbackMayJoinAStageWhoseCallbackJoinsAnAsynchronousOne`).

**Still open.** `CompletableFuture.allOf`, and a stage that starts from the application's own future, are plain futures. Their `join` runs no code of the client, and deadlocks.
No sound fix was found. The client can see that its callback thread is parked, but the JDK does not expose for which future, and a wait for an unrelated one is permitted.
`join` also ignores interrupts, so nothing could make it throw. Replacing a stalled callback thread would run callbacks concurrently and out of order.

**Cost.** A few small objects for each composed stage, and one more for each result.

**Test.** `ConcurrentUseTest.callbackThatJoinsACombinedStageFails`. `callbackThatJoinsAllOfFails` and `callbackThatJoinsAnotherStageOfItsFutureDoesNotDeadlock` are expected failures.
