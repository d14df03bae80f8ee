# A late ZooKeeper hid the loss of the last log chunk

Known since the witness was built, and claimed to have no fix. An independent model tester refuted that by reading. If ZooKeeper was unreachable or 0.5 s late from a commit until the owner's crash, the loss of that one object silently reused acknowledged offsets.

**Cause.** The proof assumed that the store loses everything that shows the commit. With one log copy that was a single object, although the store can hold a second one.

| Option | Covers | Cost | Assessment |
|---|---|---|---|
| Wait while the session is connected | A slow ZooKeeper, but no unreachable one | Each pause of ZooKeeper stalls all appends for up to 4 s | Not built: it breaks the promise that commits continue after 0.5 s |
| Send the position to a peer | Also a rollback of the store, unless all nodes crash | A new protocol between nodes | [Built later](../decisions/witness-peers.md), in addition |
| **A journal record for each commit while the witness is unavailable** | The loss of any one object | Four round trips instead of two, and a second PUT, during the outage only | Chosen: the log already uses that record for a chunk with two of three copies |

**Fix.** The witness reports whether it has accepted a position. If not, a chunk with one copy commits only after a journal record with its offset.

**Cost.** With requests of 40 ms, a commit during an outage of ZooKeeper takes 160 ms instead of 80, and needs the journal's bucket. `FenceLeaseTest` pins the new figure in place of the old.

**Remains.** ZooKeeper later loses a position that it had accepted. Or the store loses the chunk and its record, or all three copies, and no peer has the position.
`WitnessedTakeoverTest.rollbackOfAnAppendThatOnlyPeersHoldStopsTheTakeover` covers the rollback with peers.

**Tests.** `WitnessedTakeoverTest.lossOfTheLastChunkStopsTheTakeoverAlthoughTheWitnessWasUnavailable`, `model/witness_outage.pml`, and the mutant `fallback-without-journal`. The container simulation now also loses the last chunk without a hint under a failing witness.
