# The phases of the CI

**Problem.** `ClusterSimulationTest.invariantsHoldUnderFaults` timed out after 300 s, and other full runs failed on tests with time bounds. Four pipelines ran at once, at a load of 125 to 200 on 32 cores, and the simulations had the lowest priority.

**Was it a seed that hangs?** No. All 1,000 seeds of the failing commit passed in under 7 minutes on four shared cores. The median seed took 4.4 s of wall-clock time there, and the slowest 37 s. The timeout measured the CPU time that the other pipelines left.

| Option | Assessment |
|---|---|
| Only a longer timeout | Leaves the tests with time bounds among the simulations |
| A timeout for each seed | Still measures the load. A seed already ends after 10 million events |
| Separate cores for each pipeline | Idles most cores once the simulations have ended |
| **Three phases** | Chosen. Deterministic work first, then tests with real threads, then whole processes |

The simulations' timeout is now 30 minutes, which only catches a blocked JVM. No assertion, bound, seed or seed count changed. `ClusterSimulationTest` no longer runs a second time with a prefix of the same seeds.

**Scripted scenarios.** 25 of 28 checked no invariant. With the check in `runScript`, over 30 cases failed, and none for a product bug:

| Cause | Change |
|---|---|
| A script appended bytes that the history did not know | Scripts append recorded payloads, so their durability is now checked |
| A read that must fail ran as a task, whose failure is unexpected | The task checks the error's class, or else the bytes |
| An injected 403, or a node on the wrong store, is logged as an error | Three scenarios name the exception that they cause |
| The final read started below the bytes that a script lets expire | Those scripts check that segment themselves |
