# A seeded simulation of the whole cluster

The method is in [testing.md](../../docs/testing.md#cluster-simulation). Nearly every fault that real processes showed at commit
29861ca lay in the client, the RPC layer or the controller, which the container simulation does not run.

## Where the simulated parts begin

| Boundary | Chosen | Rejected without a prototype |
|---|---|---|
| Wiring | `NodeAssembly` on a `NodePlatform`, shared with `Node` | A second wiring in the test would miss each new component |
| Network | `ClientCall` and `ServerCall` over a model of TCP | gRPC's in-process transport has no partitions. Netty on a simulated event loop keeps its own clocks and buffers |
| ZooKeeper | `ZooKeeperSession`, below `Coordinator` and `ClusterZnodes` | Replacing `Coordinator` would skip the watches, deltas and restores, where two of the faults were |

Two seeds in three have exactly one fault, because only then is it decidable which node is healthy and that a stall was avoidable.

## Before the fixes

The controller and the routing of 29861ca failed 163 of seeds 1 to 1,500, each under a single fault:

| Fault | Wrong failovers | Stalls over 10 s |
|---|---:|---:|
| Name resolution fails | 41 | |
| A node loses its peers, all hosts or some hosts | 43 | |
| ZooKeeper is rolled back | 4 | |
| A node loses ZooKeeper, with or without another's crash | | 17 |
| Only log PUTs fail | | 21 |
| One or all clients cannot reach a node | | 35 |
| Power loss | | 1 |
| A short loss of the store (a defect of the test, below) | | 1 |

## Defects that it found in the fixes

None lost or duplicated an append.

| Defect | Frequency |
|---|---|
| A node behind a rejecting firewall took each refusal for a crash and failed over its peers. Two such nodes then claimed control in turn every millisecond | 12 of 1,200 seeds |
| A client kept a connection that was in retransmission backoff after its node had returned | 1 of 1,200 |
| A container that an operator, or balancing, returned to the node on which it had stalled stayed there, or stalled again | 1 of 1,000; 1 of 2,000 |
| A paused handoff target resumed, fenced the owner, published its route and closed. Clients ignored the owner's lower epoch, so the owner never noticed | 6 of 1,000 aborted handoffs |
| The same with a target that had lost its peers, and so could not report its epoch | 1 of 5,000 |
| Of two nodes, the one without name resolution failed over the other | 11 of 2,000 |
| After ZooKeeper lost its data, a restored assignment had an outdated ensemble id, and a node stopped with a store conflict | 4 of 2,000 |
| One node's refusal of a token was permanent while the routing watches reconnected | 24 of 400 such faults |
| An append's time in its writer's backlog did not count toward its timeout | 3 of 5,000 |
| A container that had been moved because its appends stopped, and then stalled, counted as stalling everywhere and stayed | 1 of 3,000 |
| A controller that had lost three of five peers counted itself, found no minority, and failed them over | 1 of 6,000 |
| A client tried only its two watched nodes as relays | 1 of 5,000 |

## Defects in the test

- A store request that met a partition of 0.5 s hung for the whole attempt timeout of 10 s. It is now retransmitted.
- It called every failover of a victim's peer wrong, so either end of a broken link was exempted. Heartbeats through ZooKeeper made that
  exemption obsolete. It hid the mutant `one-source-fails-peer`, and is removed.
- The operator moved a container back to the node whose log PUTs failed, which is a second fault. Such moves are permitted again, with the same bound.
- Two nodes that have lost their link and other links cannot find out which of them is healthy. That fault now needs three nodes.

## Mutants

- The first mutant of an unreachable owner was caught for the wrong reason, because it also disabled an unrelated recovery. The mutant
  of name resolution was caught under another fault. A patch can now name the fault under which it must be caught.
- The stall after an aborted handoff survived 600 aborted handoffs, and 400 more with bulk writers. It needs a redirect on one connection while
  a successful reply is delayed on another. With delayed replies and reads during the handoff, 4 of 200 seeds find it.
- Without a named fault, seeds 1 to 1,000 also catch each reverted fix: the unreachable owner first at seed 16, the controller without
  ZooKeeper at 235, name resolution at 320 and the aborted handoff at 934. Any change to the code shifts these seeds.
