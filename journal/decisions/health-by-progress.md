# Health is what clients get

The current rules are in [cluster.md](../../docs/cluster.md#failure-handling).

## Problem

The controller judged a node by one observer's heartbeat stream and by any answer of the store. On real processes, a controller
without ZooKeeper blocked every failover, a node without DNS failed over all its peers, and a node that clients could not reach, or
whose log PUTs failed, kept its containers and was given more.

## Decisions

| Question | Chosen | Rejected without being built |
|---|---|---|
| Is a stall the owner's fault? | Move the container once, and blame the owner only if it then progresses | A probe PUT under a log key: it would be an object that recovery and the audit must understand |
| How are clients noticed that send no reports? | The same trial, when steady appends stop | Probing the client address from a peer, whose path is not the client's |
| Which of two processes keeps a node id? | The live one; the other waits | Ending one: a service manager would restart it for ever |
| Which assignment is newer? | A write count | Container epochs, which a restore lowers |
| A blocked log pipe | A write waits up to 20 ms for a writer thread, then buffers 1 MiB and drops | A plain queue, which loses the last lines of every crash |

`MemberStateMachine` replaces three history classes and the per-member half of a fourth. Exclusion replaces the stepped load
penalty of a slow node. A second opinion replaces two delays: 2 s for a member that is no standby, and 15 s for a congested one.
`Timer` fields fell from 13 to 11, but durations only from 23 to 22, and the code grew, since it handles faults that it ignored.

## Wrong guesses

The cluster simulation found all but the last two.

- **A refusal directly after a working stream proves a crash.** A firewall that rejects with a reset looks the same, and one node
  failed over all others in 0.2 s. A second monitor must now confirm it. The price: after two of three nodes were killed at once, appends
  waited 6.6 s for the sessions to end.
- **A controller that hears half of the members may fail over the rest.** It failed over nodes that both standbys heard. It now resigns.
  When it had lost exactly the standbys nobody could contradict it, so one more member monitors those.
- **An unresolved name is silence.** With two nodes, the one without DNS then won.
- **A fenced owner finds out.** Not if a handoff target publishes a later route and then stops: no request reaches the owner.
- **A trial ends before balancing acts.** Balancing returned the container to the now empty suspect in the same write.
- **Two containers must stop together before a node is suspected.** A node with one container stalled its clients for 18.8 s.
- **A node that refuses credentials should be no destination.** An anonymous caller could then have prevented a failover.

## Observations

Single runs on a shared machine at load averages of 15 to 65, so they show behaviour, not speed. With three nodes and 100 writers,
the slowest append took 0.9 s after the controller was killed, 2.0 s after it was paused, 6.2 to 6.7 s when one node's log PUTs
or journal GETs failed, and 7.6 s when a client of the previous release lost one node. Failing all nodes' log PUTs moved nothing.

| `congested-network` | Failovers | Highest p99 of a second | MB sent by clients |
|---|---|---|---|
| `burst` | 0 | 35 s | 3,684 |
| `slow-node` | 1 | 9 s | 2,779 |
| `slow-bucket` | 5, 4 | 57 s, 47 s | 2,895, 2,887 |
| `slow-bucket`, previous release | 1, 2 | 44 s, 50 s | 2,828, 2,876 |

Each run recovered its full rate. One more `slow-bucket` run of each version is omitted, because it ran at most half of its load.
Every logged cause of a failover was the unchanged store rule. We have not found out whether the higher count is noise.
