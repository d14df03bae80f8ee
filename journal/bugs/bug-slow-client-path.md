# A slow path of one client to one node delays its appends

- **Found as** the remainder of [the slow inbound link](bug-slow-inbound-link.md).
- **Symptom.** One client's appends queue for over 30 s, although a peer could forward them.
- **Cause.** The node's probes are fast. The client receives steady acknowledgements, so it tries no other path.
- **Not built.** The client would have to compare the latencies of its paths.
- **Test.** `FailoverScenarioTest.slowPathOfOneClientDelaysNoAppendBeyondTheBound`.

## Closed

If appends are 5 s late and a ping is late too, the client [compares its paths](../decisions/deadlines.md).
