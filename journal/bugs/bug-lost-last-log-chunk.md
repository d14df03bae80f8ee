# The offsets of a lost last log chunk are reused

**Found by** a model's review of damage handling, and reproduced by an independent model tester.

**Symptom.** With one log copy, the owner crashes and the store loses its last chunk. The successor assigns those offsets again.

**Proof that one write cannot suffice.** In history A, the owner crashes before it sends slot `n`. In history B, it stores and acknowledges `n`, crashes before any
further message, and the store loses `n`. The store, ZooKeeper and all other nodes are then identical, and the client need never return. The successor must accept appends in A,
at the segment's length, since segments have no gaps. It therefore does the same in B. A read before the acknowledgement leaves no trace, so only a second synchronous
write distinguishes the histories, and only a second copy keeps the bytes. Three log buckets are that write.

**What the proof leaves possible.** It holds only if no surviving process knows of `n`. The controller already passes its latest report to a new owner.
A node that reopened its own container, however, used only ZooKeeper's position, which can be 5 s old. It now also uses the position at which its instance
stopped (`ContainerSupervisor`), at no cost; `ReopenedContainerTest` fails without that. Evidence now also [survives later epochs](bug-evidence-below-later-epoch.md).

**Attempt with a second write.** The fences are reads, and the progress records are periodic, so the proof covers both. A build in which each commit waited for its progress
record did pass the test below: the successor reported the loss. It kept no byte, and the loss of that record too would reuse the offsets again. It also put the serial journal into each commit, with up to twice
the PUTs and two more round trips, and stopped appends at the first delayed journal PUT. 22 of 482 other container and lost-tail tests failed. Some only assume a layout, but others bound the append latency under throttling and on a
saturated network, the stall of a handoff, and the backlogs under frequent handoffs. It was dropped, since three log buckets keep the bytes too.

**Fix.** The second synchronous write goes to ZooKeeper: [the witness](../decisions/witness.md). The successor reports the lost key, and reuses no offset. The bytes stay lost.

**Tests.** `LostTailTest.offsetOfAnUnreportedLastLogChunkIsNotReused` and `takeoverDoesNotOvertakeTheRepairOfAnUnreportedLastLogChunk`, `WitnessScenarioTest`.
