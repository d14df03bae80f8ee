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
- **The wait for further nodes is unreliable.** In simulated traces, the first node received all containers at once if a crashed owner still counted as live in its first assignment, or if the controller changed during the wait. Balancing then moves them.
- **Test.** `FailoverScenarioTest.repeatedCrashesOfAllNodesDelayACallByOneStartAfterTheLast`, an expected failure. It also asserts that the delays do not add up.
