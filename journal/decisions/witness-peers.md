# Peers as the witness during an outage of ZooKeeper

## Problem

While ZooKeeper was unreachable or late, an owner committed on the store's word alone. Two losses followed, each with a store that loses objects:
[a superseded owner acknowledged](../bugs/bug-paused-owner-without-witness.md), and [a rollback of a crashed owner's last commits went unreported](../bugs/bug-late-witness-hides-lost-chunk.md).
Both proofs of impossibility assumed that no other node holds state.

## Options

| Option | Covers | Cost | Verdict |
|---|---|---|---|
| Probe the next epoch's record at each commit of an outage | Lost seals and fences, but no rollback | A round trip, and that record's bucket | Only without a quorum |
| Always require a majority of the members | Both losses | The survivor of two nodes stops during an outage. With 60 nodes, 177,000 requests a second | Rejected |
| **A group of three, required only after a pause** | Both, except for an owner that is cut off from everyone but the store | One request to three peers for each batch of an outage, and to four for each takeover | Chosen |
| A group for each owner | The same, with an even load | The contender must know the owner, whose epoch record may be lost | Rejected |

The members are ordered by node id, so owner and contender agree on the group although the failover has removed the owner. The owner does not count itself, since its memory ends with its crash.
A contender's wait is bounded, because a takeover must not depend on a second failed node.

## Wrong guesses

- The first version fenced the owner, and nothing more. In the cluster simulation it then reopened the container in the store that had lost the takeover. The peers rejected its second claim of the successor's epoch,
  and accepted the epoch after that. A node now remembers the position that has rejected it, and its takeovers require that position.
- The first model passed with an ignored rejection, because Spin never takes an `else` beside another executable option. The mutant exposed that.
- ZooKeeper can also answer without the revocation, after a loss of its data. So the peers are asked once after each pause and reconnection.

## Measurements

Three nodes and the emulator ran as processes on two cores of a machine with a load average above 100. Each figure is from a single run.

| Scenario | 7e32b771 | With peers |
|---|---|---|
| The owner is paused, the store loses every object of the takeover, and ZooKeeper is killed | An offset is acknowledged twice | Nothing is acknowledged |
| ZooKeeper is paused, the owner crashes, and the store loses its last append | 420 of 432 bytes, without an error | `DATA_CORRUPTED` names the chunk |
| Sequential appends while ZooKeeper is paused: the first, and the median of 30 | 510 and 36 ms | 567 and 51 ms |

With simulated requests of 40 ms, a commit takes under 70 ms with ZooKeeper as before, 160 to 170 ms with peers, and 200 ms with neither (`FenceLeaseTest`). The load on the first four members of a large cluster was not measured.
