# A drained node served again after a pause

- **Found by** an independent model tester of the node.
- **Symptom.** After `node drain` and a pause of 12 s, the same process received containers.
- **Cause.** The drain was stored only in the member's entry, which the controller removed with its ZooKeeper session.
- **Fix.** The assignment keeps the incarnation of a removed draining member until it returns or its node id has a new process. A flag in the process
  would not do: it may be paused before it reads the drain.
- **Cost.** The assignment holds up to 64 such ids, the most recent ones.
- **Test.** `ControllerTest.drainOutlastsLossOfSessionAndEndsWithRestart`.
