# A node whose CPU is saturated by reads is excluded or failed over

- **Found by** a model developer, on real processes, after an earlier observation without a script.
- **Symptom.** Four Java clients each repeated 11,000 concurrent reads of 50 kB. With them, three nodes and the store on two cores, nodes were excluded in 4 of 4 runs
  ("clients cannot use"), and failed over in 3 of them (a silent heartbeat stream, and once an unreachable store). The load followed the containers to the next node.
  The slowest append took 7 to 10 s, and no call failed within the 45 s of a run. One run on four cores moved nothing.
- **Cause.** Budgets limit the memory of calls, but not their processor time, and even a refused call needs some. Heartbeats, the pings of clients and the store's
  responses share the event loops with those calls, in arrival order. A delay of 2 s there is indistinguishable from a hung node, which must be failed over.
  A profile of the run on four cores had no dominant method.
- **Tried.** Netty's `maxTaskProcessingQuantumMs` of 100 instead of 1,000, so that sockets are read more often: two of the four runs above. Not built: separate threads
  for heartbeats would hide hung event loops, and leave the other two detectors. A fix must bound the calls that one iteration of an event loop starts.
- **Test.** `SaturatedNodeTest.nodeWithABacklogOfShortTasksKeepsItsContainers`. It queues short tasks instead of reads, and shows only the failover.

## Closed

Calls start from [fair queues](../decisions/credits.md), 128 between two reads of the sockets. `FairCallTest` sends real calls.
For a while the test's tasks entered through that queue, which was narrower than the bug. It again submits them to the pool itself too, whose `execute` now passes a fair queue that serial executors bypass.
Both variants then failed on a loaded machine: 128 tasks of 1 ms delayed each hop of a peer probe, and the node was excluded. A slice now also ends after 2 ms.
