# A node that only its clients cannot reach kept its containers

- **Introduced by** the [active probes](../decisions/active-probes.md), which replaced the trial move of a container whose steady appends had stopped. No release had it.
- **Symptom.** A client that has no calls forwarded, such as Kafka's, stalled until an operator drained the node. The Java client was not affected.
- **Cause.** The probes and heartbeats use the peers' path, which works.
- **Fix.** The trial is back, without the heartbeat's `receives_calls`. It is one handoff, and excludes the node only if all its appends had stopped and these resume elsewhere.
- **Rejected.** A probe of the client address by peers would find a wrong `advertise`, but no fault between the clients and the node. Such a client sends nothing that names its problem.
- **Cost.** If the clients of exactly one node finish together, one container moves for nothing.
- **Tests.** In `ProgressPolicyTest`, `memberWhoseAppendsStopLosesItsContainersWithoutReport` and `moveThatStopsAppendsIsUndoneAndItsTargetKeepsOtherClients`.
