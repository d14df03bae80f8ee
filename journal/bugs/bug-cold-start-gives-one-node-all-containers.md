# One node received all containers in a cold start

- **Found by** traces of the cluster simulation. A restart of three real processes showed it in one of five starts.
- **Symptom.** After a crash of all nodes, one or two received every container, and balancing then had to move them.
- **Causes.** A crashed owner counts as live until its failure is confirmed. So the start was not taken for a cold one, and a node that joined meanwhile got the weight of 30% of a returning one.
  And the wait for further nodes was a timer of the controller, which the first restarted node resigns.
- **Fix.** Only an owner that sends heartbeats ends a cold start or makes a return gradual. Every member follows the joins, so a successor continues the wait.
- **Remains.** A node that starts over 2 s after the previous one gets its share by balancing, since the others cannot know that it is starting. With six nodes on six overloaded cores, the bootstrap node led by 2.4 s in two of
  the first five starts of a new cluster, and the handoffs ended 10 s later.
- **Test.** `FailoverScenarioTest.coldStartAfterACrashSpreadsTheContainersAtOnce`.

## The verification counts as a join

The bootstrap node also led because each other node must first be verified by it, and then registers. A successful `VerifyJoin` now extends the verifier's wait by the same 2 s (`ControllerTest.coldStartWaitsForAVerifiedNodeThatHasNotRegistered`).

Six nodes and 24 containers started as a new cluster on five cores, at a load average of about 100 and without an AOT cache. The builds ran alternately.

| Build | Starts in which one node received all containers | Otherwise |
|---|---|---|
| Before | 7 of 7, and 2 of 4 in an earlier series | Four each |
| With the extension | 1 of 7 | Four each |

A start without a late node takes no longer, since a node's registration follows its verification. A node that is still warming up remains invisible, and so does one that another member has verified.
