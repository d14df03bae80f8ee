# A pause of appends after a move excluded a working node

- **Found by** an independent model tester of the clients, with bulk creates between moves on busy cores.
- **Symptom.** Without a fault, a node was excluded because "clients cannot use" it.
- **Cause.** The original load did not repeat it, but steady appends, a move and 4.5 s of listings do. The controller moved the container back as a trial, and took the next append for proof
  that the target had been unreachable.
- **Fix.** Heartbeats state whether any call arrives directly. Such a trial then excludes nobody.
- **Remains.** The trial still moves the container once, since that is the only help for a writer that sends no reports. As in any move, a create in
  flight can then fail with the documented `OutcomeUnknownException`.
- **Test.** `ProgressPolicyTest.pauseOfAppendsAfterMoveDoesNotExcludeTargetThatReceivesCalls`.
