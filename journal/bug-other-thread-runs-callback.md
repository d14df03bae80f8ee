# Another thread can run the callback of an append (partly open)

- **Found by** an independent model tester of the clients.
- **Symptom.** With one thread in `join`, callbacks of consecutive appends overlapped, and a resend got `UNKNOWN_OFFSET` while `thenAccept` was still recording the offset.
- **Cause.** A thread that waits for a `CompletableFuture`, completes it, adds a stage or runs an asynchronous one can also run its remaining dependent actions.
  `complete` then returns early on the callback thread.
- **Fix.** Each stage of a future of the client, or of one of its stages, has a private source. The callback thread reserves those before it completes the future.
  Another thread that gets the dependent action of a reserved source does nothing, and the callback thread completes that source before it counts the result as delivered.
  Against a real node, other threads ran none of 300,000 contended callbacks, and 77,737 before.
- **Earlier attempts.** Isolating only the waits and five asynchronous stages left `thenComposeAsync`, `thenCombine`, `allOf` and a late `cancel`.
  Its relays also recursed, once for each stage of a chain that failed. With sources that were linked in advance, another thread still ran one callback in about a million.
- **Still open.** A callback that the JDK attaches directly: that of a stage for either of two futures, of `allOf`, or of a stage that starts from the application's
  own future. The thread that adds or runs a second such stage of the same append can still run it. The last two run no code of the client.
  A private source for the first would accumulate on a future that never completes.
- **Cost.** Six more small futures for each stage. 500,000 appends of 8 bytes with a callback took 3.9 s instead of 2.9 s, with the C1 compiler on three cores shared with the node.
- **Tests.** In `ConcurrentUseTest`: `otherThreadRunsNoSynchronousCallback`, `composedAsynchronousStageRunsNoSynchronousCallback` and `cancellationOfCompletedFutureRunsNoCallback`.
  `longChainOfStagesCompletes` and `stagesGetTheOrderAndFailuresOfAPlainFuture` check what must not change. `stageOfPlainFutureRunsNoCallbackOfAnotherPlainFuture` is an expected failure.
