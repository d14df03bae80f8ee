# Thousands of containers exhausted the heap

Found by an independent model tester.
A node that inherited 4,096 containers spent its time in full collections, or exited.

**Cause.** Each container parked eight threads, and had 8 KB of name versions. Every container ran its jobs at once when the store was slow. A wait that timed out stayed linked to its future: 364,000 in one heap. None of this was in a budget.

**Fix.** An idle job has no thread (`Scheduler.startAfter`), each job runs in at most 128 containers at once (`PassPermits`), name versions are allocated at the first deletion, and a wait unlinks itself. The append budget yields to the remaining 40 KB of each container beyond 256.
Removing the threads alone was not enough: the heap then held 25,000 threads of running jobs and checkpoints.
With all of this, one node took over all 4,096 in 87 s on four busy cores. The run still failed, because the emulator then reached its 6 GB.
The emulator rounds each object up to 16 KiB. With a larger one, 1.5 GB of appends left 2.7 GB in 230,000 objects, log and packs included,
for which the emulator needs 3.8 to 6.5 GB. The node survived both of two such runs on a loaded machine, and took over everything in 90 and 101 s.
In the first, the slowest append took 118 s. In the second, 503 of 1.5 million appends exceeded their timeout of 120 s. A [later decision](../decisions/many-takeovers.md) has reduced that slowness.

A smaller case shows why: two nodes with 2,048 containers and 5,000 appends a second shared three cores with the emulator. Each row is one run.

| Build | The survivor has all 1,024 after, s | Slowest append, s |
|---|---:|---:|
| Default | 63 | 61 |
| The host reads a container's state without computing its status; with other changes | 56 | 56 |
| `commit-interval: 5s` | 33 | 38 |

The cores carried about 5,000 store requests a second, and the takeovers need 130,000. We estimate that they got a third: each served container commits every 1.28 s with two fence probes, and checkpoints.
The cluster agent took 14% of the node's CPU time, mostly for statuses. Cheaper statuses did not lower that, so the second change was removed.
Not built then: a longer cycle while takeovers wait. It would halve the time, but a cycle of 5 s is close to the 6 s after which a container counts as stalled.

More containers still ended a node, so each member now announces a limit of one for each 120 KiB of heap (`ContainerLimits`), which placement never exceeds.
The controller enforces it, and not the host: a host that refuses looks stalled, and would cause moves and exclusions.
A container without an owner is routed to the controller, because its clients would otherwise see only a timeout without a reason.

**Test.** `LimitHeapTest.idleContainersHaveLittleHeapWhichMutationsYield`, `LimitHeapTest.stalledJobRunsInALimitedNumberOfContainersAndThenInAll`, `TaskScopeTest`, `ContainerLimitTest`, `ContainerLimitScenarioTest`.

The new scheduling changes every simulated run. In an intermediate version, seed 2 of `OutageRecoveryTest` took 37.0 s against its bound of 35 s.
5 of 101 seeds exceeded the bound in that version and 2 of 108 before it, at the same median of 31.2 s. In the two traced seeds, the slowest containers were the takeovers
of one node, as in [the outage decision](../decisions/outage-recovery.md). Starting a due pass without a timer only changed which seeds show it. That decision has the later fix.

**Cost.** A task and a timer for each pass. Above 128 containers passes may wait, and above 256 the append budget is smaller.
While containers have no owner, the controller visits all containers on each tick.
