# A node that started during a bucket outage failed all healthy nodes over

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** While an added chunk bucket was down for all nodes, a third node started and received every container. Five of eight stayed closed until the outage ended.
- **Cause.** A node reported `VERIFIED` if its last responses were at most 5 ticks old. That count starts at 0, and stands still during a pause.
- **Fix.** Only responses since the request for proof count.
- **Cost.** The proof can take one more tick of 200 ms. It is requested before a peer counts as unreachable.
- **Tests.** `StoreMonitorTest.nodeThatStartsOrResumesDuringAnOutageVerifiesNothing`. `idleNodeVerifiesHealthyStoreWithOneProbeObject` had required the bug: `VERIFIED` before any response.
