# A node with a slow inbound link keeps its containers

- **Found by** the model developers, by reasoning, and reproduced in the cluster simulation.
- **Symptom.** Appends queue in front of one node for over 30 s, although other nodes are idle.
- **Cause.** A node measures latency from an append's arrival, so it looks healthy. The client receives steady acknowledgements, so it neither forwards nor reports.
- **Tried.** No fix. Only clients can measure this delay, and one client cannot tell the node's link from its own.
  Forwarding through a peer could pass the test, which slows only one client's packets, but would cross the same slow link in reality. A move on one client's
  report would let any client exclude a healthy node. A fix needs a second source, such as a transfer that a peer times.
- **Fix.** The node's [transfers to its peers and back](../decisions/active-probes.md) are slow, so it is excluded.
- **Test.** `FailoverScenarioTest.ownerWithSlowInboundLinkDelaysNoAppendBeyondTheBound`. It now slows the packets of the peers too, as a slow link of the node does.
  [A slow path of one client alone](bug-slow-client-path.md) was fixed later.
