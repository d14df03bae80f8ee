# Heartbeats through ZooKeeper

The current rules are in [cluster.md](../../docs/cluster.md#failure-handling).

## Problem

An observer cannot tell a failed peer from its own broken network, name resolution or firewall. [The first fix](health-by-progress.md)
added a rule for each way in which the simulation fooled it:

- a minority test, a second one that counted unheard peers, and a step that timed out overdue peers together;
- 3 s of self-suspicion afterwards;
- a special case for two nodes without the store, and one for unresolved names;
- lists of heard and unheard peers in heartbeats, a further monitor for the standbys, and four witnesses for a candidate;
- no claim by a node that had been failed over.

When three of four nodes crashed, the survivor still could not decide, and waited 6 s for their sessions to end.

## Options

| Option | Result |
|---|---|
| Trust a refusal that directly follows a working stream | Tried earlier. A firewall that rejects looks the same |
| A shorter session timeout | Not built. ZooKeeper's default minimum is 4 s |
| Write each suspicion into the assignment, where its subject can remove it | Not built. Every monitor would compete with the failover's own compare-and-set |
| All heartbeats through ZooKeeper | Not built. 1,500 writes a second with 600 nodes, and no refusal to show a crash |
| **Ask for a heartbeat through ZooKeeper when a stream is lost** | Chosen |

A controller can act only through ZooKeeper, so whenever its opinion matters it has that second path. This replaced the whole list above.
The second monitor stays, because it confirms a single crash without the 0.4 s that an answer is awaited. The cost is that 0.4 s
in a cluster of two nodes, which has no second monitor.

## Missing credentials

A node that refused any call was avoided by balancing for 6 s, and for 15 minutes if appends also stopped at a move. An anonymous caller
could thus keep a node empty, and the first moves to a node without a token still failed writers. Heartbeats now carry a Bloom filter of
the node's tokens and grants, so the difference is known before any move, and no caller can cause it.
