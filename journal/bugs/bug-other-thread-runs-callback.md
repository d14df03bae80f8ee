# Another thread could run the callback of an append

- **Found by** an independent model tester of the clients.
- **Symptom.** With one thread in `join`, callbacks of consecutive appends overlapped, and a resend got `UNKNOWN_OFFSET` while `thenAccept` was still recording the offset.
- **Cause.** A thread that has waited for a `CompletableFuture`, or has run one of its stages, also runs its remaining dependent actions. `complete` then returns early on the callback thread.
- **Fix.** `CallbackFuture` keeps the synchronous stages in a list of its own, so a thread that empties the JDK's stack finds none of them. A stage that is added after the completion runs in its caller, as always.
- **What failed.** Isolating the *other* dependents took 13 overrides, and could not cover a stage that starts from the application's future. Commit e603803e gave every stage a private source.
  A pending stage then retained 470 bytes instead of 95, and small appends with two stages each exhausted a heap of 256 MiB in a pause of 4 s. A stage is now a future, a list node and a lambda.
- **Cost.** What follows `thenCompose` is a plain future, which any thread that waits for it may run.
- **Test.** `ConcurrentUseTest.otherThreadRunsNoSynchronousCallback`.
