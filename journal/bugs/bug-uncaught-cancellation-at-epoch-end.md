# A task prints an uncaught exception when its epoch ends

- **Found by** an independent model tester of the core, with 256 containers.
- **Symptom.** The collector printed an uncaught `CancellationException`. The stack trace was not kept, and real processes did not repeat it in about 1,000 epochs.
- **Cause.** Inferred from the code, and shown by the test. `EpochScope.cancel` closes the store sessions before it cancels the tasks. A task that made a request in between
  ended with that exception, which its `TaskScope` did not expect yet. The task was about to end in any case.
- **Fix.** `TaskScope.cancelAfter` expects the exception from before the sessions close. The order is unchanged, so a cancelled task still starts no request.
- **Test.** `EpochScopeTest`.
