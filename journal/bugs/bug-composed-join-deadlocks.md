# `join` of a composed future deadlocked in a callback

- **Found by** independent model testers of the clients.
- **Cause.** Only the callback thread completed results. `allOf`, and a stage that starts from the application's future, are plain futures, whose `join` runs no code of the client and ignores interrupts.
- **Fix.** The JDK does not tell for which future a thread waits, but that is not needed. [Callbacks have a list of their own](bug-other-thread-runs-callback.md), so a helper thread can complete the pending results
  without running any of them (`PendingResults`). It does so while a callback waits for any future. After the request timeout it also fails the stages of the queued callbacks.
  A `join` of a client's future or of a callback's stage throws at once. The 12 overrides that traced what a composed stage waits for are gone.
- **What failed.** In commit bbae1683, `join` ran the remaining stages first. That deadlocked callbacks that had worked, and entered their monitors again.
- **Not built.** Replacing a blocked callback thread would end every such wait. But a permitted wait for an unrelated future would then let callbacks overlap, and record offsets out of order.
  A callback that waits for a side effect of a later callback therefore still deadlocks.
- **Cost.** A timer of 50 ms while results are pending. During a callback's wait of over 250 ms, a later future can be done before earlier callbacks have run; `flush` still waits for them.
- **Tests.** `ConcurrentUseTest.callbackThatJoinsAllOfReturnsBeforeLaterCallbacksRun`, `callbackThatJoinsAllOfLaterCallbacksFailsAfterTheRequestTimeout` and `callbackThatJoinsAnotherStageOfItsFutureFails`.
