# A node with a slow inbound link keeps its containers (open)

- **Found by** the model developers, by reasoning, and reproduced in the cluster simulation.
- **Symptom.** Appends queue in front of one node for over 30 s, although other nodes are idle.
- **Cause.** A node measures latency from an append's arrival, so it looks healthy. The client receives steady acknowledgements, so it neither forwards nor reports.
- **Tried.** No fix. Only clients can measure this delay, and one client cannot tell the node's link from its own.
- **Test.** `FailoverScenarioTest.ownerWithSlowInboundLinkDelaysNoAppendBeyondTheBound`, an expected failure.
