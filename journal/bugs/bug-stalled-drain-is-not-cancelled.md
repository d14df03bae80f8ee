# A drain to a node that could not open the container left it unavailable

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** With two nodes, the target's journal PUTs were denied. The owner had handed off, and nobody served the container.
- **Cause.** A failed handoff was cancelled, but the drain chose the same target in the same round, so the owner never reopened. A stalled
  handoff was cancelled only if a third node could take the container.
- **Fix.** Both are cancelled as a trial. If the owner then serves, the target gets a probation in which no drain chooses it.
- **Failed attempt.** The first fix covered only the stall, and the tester's script still failed.
- **Cost.** While the fault lasts, the drain is tried again after 40 to 320 s, and each attempt stalls the container for up to 6 s.
- **Test.** `ProgressPolicyTest.drainToOnlyDestinationIsCancelledIfItStallsAndLaterRepeated`.
