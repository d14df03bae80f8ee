# Repeated crashes of all nodes exceed the bound of a call (open)

- **Symptom.** All nodes crash several times within about 20 s, and a call takes 30 to 34 s. The [bound](../../docs/guarantees.md) is 30 s.
- **Cause.** No node lives long enough to serve, so the call waits from the first crash until one cold start after the last. The crashes leave nothing that lengthens that start:
  in the simulation, it takes 10.8 s after one crash and 10.7 s after four.
- **Real processes.** Three nodes without an AOT cache shared four cores, and were killed and restarted at 0, 7, 14 and 20 s. The longest append took 32.1 s, and none was lost.

  | Step of the last start | Time |
  |---|---:|
  | The JVM, the checks of the buckets and the warm-up | 6.1 s |
  | The verification of the store, and the election | 2.0 s |
  | The wait for further nodes before the first placement | 2.4 s |
  | The takeovers | 1.1 s |

- **With the AOT cache**, on a busier machine, the last start took 11.3 and 9.3 s in two runs, and the longest appends 31.5 and 29.4 s.
- **Shortened by 2 s.** Placement no longer waits once every node is live that the assignment lists as a member, as departed or as drained. In alternating starts of three nodes on three cores, without the cache,
  all containers served after 15.1, 15.1 and 17.1 s before, and after 12.6, 13.7 and 14.6 s. From the election, that is 3.3 to 3.6 s against 1.3 to 1.6 s.
  `ControllerTest.coldStartAfterACrashEndsAsSoonAsTheLastKnownNodeIsLive` tests it.
- **No gain: the warm-up beside the verification of the store,** without waiting for it in a cold start. Three nodes took 12.4, 13.4 and 13.4 s before, and 14.1, 11.4 and 13.1 s with it. One node took 9.7 to 10.0 s against 9.5 to 10.3 s.
  We infer that both load the same classes. It was removed.
- **The rest is CPU time:** 8 to 10 s for each node without the cache. With it, a node takes 11 to 15 s, of which the compilers take 60%, so the cache lengthens a start on one core.
  Compiler threads at a nice value of 10 gave 10.6 and 13.1 s against 12.7 to 16.6 s. That was not adopted, since nothing measured a saturated node with starved compilers.
- **Shortened by 3 s or more: no warm-up during an outage.** The earlier attempt still ran the warm-up, and the start is bound by CPU time. A node now asks ZooKeeper first, and omits the warm-up if the cluster has served and lacks an
  owner or a controller that answers (`OutageCheck`). In starts of three nodes on four busy cores, all containers served after 12.5 to 15.7 s before and 9.9 and 10.7 s with it, and a node used 7.5 s of CPU time instead of 10.5 to 11 s.
  Nodes that live for 5 s after their port opens now serve between two crashes: the longest append of four such crashes fell from 47.7 to 19.6 s, in one run each.
  The first takeovers then load their own classes, and took 2.1 s instead of 1.2 s. So one small failover in memory still runs, beside the construction of the node. With it, the longest appends of two runs took 10.8 and 12.0 s.
- **What stays open.** While no process lives long enough to verify the store and take over, nothing can serve, so crashes in closer succession still add up.
- **Test.** `CoordinatorTest.clusterIsDownOnlyIfItHasServedAndLacksAnOwnerOrAController`, and `FailoverScenarioTest.repeatedCrashesOfAllNodesDelayACallByOneStartAfterTheLast`, an expected failure. It also asserts that the delays do not add up.
