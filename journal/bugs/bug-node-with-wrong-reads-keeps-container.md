# A node that alone got wrong reads kept its container

- **Found by** a model reviewer, and reproduced by an independent model tester of the recorded bugs.
- **Symptom.** One node got 404s or corrupt bytes for intact objects. Requests failed until an operator moved the container.
- **Cause.** The controller took reported damage for a property of the container, and tried no other node.
- **Fix.** `ReadComparison` asks a peer to verify a damaged object. If the peer reads it intact between two failed reads of this node, the
  heartbeat says so, and the controller excludes the node until a later comparison differs.
- **First attempt.** Looking for damage every 2 s passed the simulation, but failed 2 of 3 runs on real processes. The owner's smaller recheck missed the
  flipped bit and cleared the damage with the same period. The node now looks every 200 ms; damage that clears sooner is not compared.
- **Second attempt.** With one round, an independent model tester's intermittent corruption for all nodes excluded healthy ones. Five rounds must now agree.
- **Failed reads.** A node whose chunk GETs alone got 403, 500 or a truncated body still kept its containers, since its failed read gave no verdict. That
  now counts as a wrong read, unless it is throttled or a bucket is unreachable. `FailedReadTracker` proposes a chunk 6 s after its GET has failed.
  The container's own damage report sufficed in the simulation, but not on real processes: it needs about 25 s of 500s, and the client cancelled after 20 s.
- **Rejected.** One trial move for each report. With real damage, which is more common, that loses the owner's cached table blocks and its
  [record of the damage](bug-damage-status-is-inexact.md). And nothing would prove the node's fault, so balancing would load it again.
- **Cost.** While a node has damage, it and one peer read one whole object up to six times every 20 s, outside the memory budgets.
- **Tests.** In `FailoverScenarioTest`: `ownerThatAloneGetsWrongReadsLosesItsContainer`, `ownerThatAloneCannotOpenItsContainerLosesIt`,
  `ownerWhoseReadsAloneAreRefusedLosesItsContainer`, `readsThatAreRefusedForAllNodesExcludeNoNode`, `storeOutageOfTheOwnerIsNoWrongRead` and
  `objectThatNoNodeCanReadMovesNoContainer`. `ControllerTest.containerMovesOnlyOnceAPeerHasReadWhatItsOwnerCannot`, and `ObjectVerificationTest`.
