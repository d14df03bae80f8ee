# A member without the store kept other nodes from joining

- **Found by** an independent model tester, in a recorded history.
- **Symptom.** One node lost the store, and the others restarted. They never joined, so no container served until the first node was killed.
- **Cause.** A joining node needs a member to read its probe object. A member that failed to read it, but kept its session and its heartbeats, left the result undecided for good.
- **Fix.** A member whose relayed heartbeat reports an unreachable store counts like a silent one: a node at a known endpoint, whose store has every committed position, becomes the bootstrap node.
- **Test.** `JoinScenarioTest`.
