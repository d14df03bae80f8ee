# A drain to a node that could not open the container left it unavailable

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** With two nodes, the target's journal PUTs were denied. The owner had handed off, and nobody served the container.
- **Cause.** A stalled handoff was cancelled only if a third node could take the container. The draining owner did not count.
- **Fix.** It is also cancelled for a draining owner. The target cannot be excluded, so it gets a probation in which no drain chooses it.
- **Cost.** While the fault lasts, the drain is tried again after 40 to 320 s, and each attempt stalls the container for 6 s.
- **Test.** `ProgressPolicyTest.drainToOnlyDestinationIsCancelledIfItStallsAndLaterRepeated`.
