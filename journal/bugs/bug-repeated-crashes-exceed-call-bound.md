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
- **Not built: no wait once all former nodes are live.** It would save 2 s, and move the limit from 18 to 20 s of crashes. After nodes have failed one after another, the assignment lists only the last one,
  which would then receive all containers again.
- **Test.** `FailoverScenarioTest.repeatedCrashesOfAllNodesDelayACallByOneStartAfterTheLast`, an expected failure. It also asserts that the delays do not add up.
