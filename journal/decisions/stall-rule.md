# One rule for stalled containers

The current rules are in [cluster.md](../../docs/cluster.md#health).

## Problem

[Active probes](active-probes.md) were to replace trial moves, but four kinds of trial remained: for a stall, a failed handoff, an overdue checkpoint and stopped appends. A trial moved a
container once, and blamed its previous owner if it then made progress. Three known issues followed:

- A node whose log PUTs alone failed passed its probes, so each end of its backoff gave it a container, which stalled for 6 s.
- The checkpoint rule ignored 503, because a move makes a saturated store slower. A node that alone got 503 kept its containers until their logs were full.
- A container that stalled on two nodes stayed on the second.

## Decisions

| Question | Chosen | Rejected, and not built |
|---|---|---|
| How does a probe see a fault of one kind of key? | Two store probes, with keys in the form of a log chunk's and a pack's: `cprobe/E<time>/log/...` | A key beside the container's own, which the audit and `fsck` would meet. Repeating the node's last failed PUT: idle nodes would have no such sample, so a fault of all nodes would make each busy one an outlier. One probe that alternates: nodes would meet a shared fault up to 10 s apart |
| Who is blamed for a stall? | The node, at once: a backoff for the first container, an exclusion for the second | A verdict after the move, which was the trial. Asking a peer to repeat the failed request, which adds a call and still needs this rule for defects |
| How far does a stalled container move? | To most nodes, with a doubling timeout | A constant timeout: a takeover that needs 7 s everywhere would be restarted 30 times on 60 nodes |
| Overdue checkpoints | No rule. The pack probe excludes the node, and a full live log is a stall | |

The probes see only a rule that matches the kind in a key. A fault of one container's prefix on one node, or of uploads above 256 KiB, reaches the stall rule instead. For checkpoints that is later than the deleted rule
acted: when the live log is full. The second store probe costs $0.09 a node and day.

## What stays, and why

- **One diagnostic handoff**, for appends that stop on one node. No probe uses the clients' network path, and Kafka clients neither forward nor report. "Clients cannot reach the node" and "its clients have finished" give the same heartbeats
  until a container has moved, and two tests require different results for them. Deleting it once made [a bug](../bugs/bug-unreachable-node-keeps-containers.md).
- **The backoff.** It is only a minimum: no exclusion ends before the probes succeed. Without it, an idle node whose fault needs load would return after 9 s instead of 40 s.

## Size

| `server/controller` | 0.2.0 | Before | With this and [measured capacity](measured-capacity.md) |
|---|---:|---:|---:|
| Rules that take containers from a live node | 8 | 9 | 9 |
| Kinds of trial move | 4 | 4 | 1 |
| `Timer` fields | 11 | 10 | 10 |
| `Duration` constants | 20 | 16 | 16 |
| Lines | 2,150 | 2,500 | 2,626 |

The rule for overdue checkpoints is gone, and the one for saturation is new. `server/health` has 964 lines and 14 durations, instead of 686 and 7. The code thus grew again.

## Wrong guess

A node without containers in a backoff was taken to have just returned from a failure, so its probes were ignored. The trial's verdict had hidden that, because it excluded the node first.
