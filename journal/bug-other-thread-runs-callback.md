# Another thread can run the callback of an append (partly open)

- **Found by** an independent model tester of the clients.
- **Symptom.** With one thread in `join`, callbacks of consecutive appends overlapped, and a resend got `UNKNOWN_OFFSET` while `thenAccept` was still recording the offset.
- **Cause.** A thread that has waited for a `CompletableFuture`, or has run one of its stages, also runs its remaining dependent actions. `complete` then returns early on the callback thread.
- **Fix.** `join`, `get`, `thenApplyAsync`, `thenAcceptAsync`, `thenRunAsync`, `whenCompleteAsync` and `handleAsync` depend on a private future.
- **Still open.** The other asynchronous stages, stages with two sources, and a call that adds a stage or completes the future while the callback thread completes it.
  The first could be isolated in the same way. A stage that starts from the application's future runs no code of the client.
- **Effect today.** Such a resend is no longer [reported as stored without a comparison](bug-expired-resend-not-compared.md). It fails its writer, or succeeds without an offset after `verifyReplay`.
- **Undone.** Commit e603803e gave every stage a private source that the callback thread reserved. Other threads then ran none of 6.4 million contended callbacks,
  against about a fifth before. But a pending stage retained 470 bytes instead of 95, while `AppendBuffer` charges 200 for an append. An independent model tester's
  small appends with two stages each thus exhausted a heap of 256 MiB in a pause of 4 s. That design must first charge its stages to the buffer.
- **Cost.** A few small objects for each wait or asynchronous stage.
- **Tests.** `ConcurrentUseTest.otherThreadRunsNoSynchronousCallback`. `composedAsynchronousStageRunsNoSynchronousCallback` is an expected failure.
