# No takeover while ZooKeeper is down (open)

- **Found by** `verify faults`.
- **Symptom.** The containers of an owner that fails during an outage of ZooKeeper are unavailable until that outage ends.
- **Cause.** Only the controller assigns containers, by writing the assignment to ZooKeeper.
- **No fix is safe beside the witness.** `model/takeover_without_witness.pml` gives a contender everything but the quorum: the log, the journal, the owner's last heartbeat and a
  server of the minority. An owner that has committed n slots, and one that has committed n + 1 of which the store has lost the last, can leave it the same evidence. A rule that takes over in the first run
  assigns an acknowledged offset again in the second. Spin finds that run, and verifies the contender that waits.
- **A journal record for each commit** doubles the PUTs, and still fails after a rollback of the store. The model shows that too.
- **A quorum of nodes as a second witness** would be safe while a majority of them keeps its memory. It is a consensus protocol beside ZooKeeper's, and needs a second assignment with a rule that merges the two. It was not built.
- **Cost of the choice.** The takeover would add a loss to the fault model: a lost tail during an outage of ZooKeeper would be silent. We prefer the wait, which needs two failed servers of three.
- **Test.** `ClusterSimulationTest.crashedOwnerIsFailedOverWhileZooKeeperIsDown`, an expected failure.
