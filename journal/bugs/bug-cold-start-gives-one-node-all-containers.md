# One node received all containers in a cold start

- **Found by** traces of the cluster simulation. A restart of three real processes showed it in one of five starts.
- **Symptom.** After a crash of all nodes, one or two received every container, and balancing then had to move them.
- **Causes.** A crashed owner counts as live until its failure is confirmed. So the start was not taken for a cold one, and a node that joined meanwhile got the weight of 30% of a returning one.
  And the wait for further nodes was a timer of the controller, which the first restarted node resigns.
- **Fix.** Only an owner that sends heartbeats ends a cold start or makes a return gradual. Every member follows the joins, so a successor continues the wait.
- **Remains.** A node that starts over 2 s after the previous one gets its share by balancing, since the others cannot know that it is starting. With six nodes on six overloaded cores, the bootstrap node led by 2.4 s in two of
  the first five starts of a new cluster, and the handoffs ended 10 s later. A successful `VerifyJoin` could extend the wait; that was not built.
- **Test.** `FailoverScenarioTest.coldStartAfterACrashSpreadsTheContainersAtOnce`.
