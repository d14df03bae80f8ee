# A paused owner without ZooKeeper acknowledges appends after the loss of its seals and fences

- **Found by** the developers' [fault model](../decisions/witness.md#what-remains).
- **Symptom.** The owner resumes after a takeover, and its appends are acknowledged and lost.
- **Cause.** It commits without the witness while ZooKeeper is unreachable, and the store no longer has what fences it.
- **Open.** These fixes were designed, and none was built:

| Option | Obstacle |
|---|---|
| No fallback after a pause, until ZooKeeper has answered | A pause of 1 s during an outage of ZooKeeper would stop the node for that outage. A partition or an emptied ZooKeeper still causes the loss |
| Probe the next epoch's record beside the fences | Only one more object must be lost. Commits then depend on that record's bucket, and a handoff creates the record while probes are in flight |
| [Ask a majority of the members](claimed-impossible-review.md) | Complete unless the members are gone too. It needs a new peer protocol, and stops the survivor of two nodes during an outage of ZooKeeper |

- **Test.** `WitnessedTakeoverTest.pausedOwnerWithoutTheWitnessAcknowledgesNothingAfterTheLossOfItsSealsAndFences` is expected to fail.
