# Slow nodes kept their load, and a container moved from one to the next

- **Found by** two runs on 60 machines with uneven CPU steal.
- **Symptom.** Six nodes had 90% of the slow commits for minutes. After a burst, one container moved three times in 41 s, and waited 52 s while the median node was 61% idle.
- **Causes, fix and figures** are in [one-overload-verdict.md](../decisions/one-overload-verdict.md).
- **Tests.** `UnevenFleetTest`, `CommitMeterTest.lastingSchedulingDelayRaisesTheMeanDelayOfFastCommits`, and `workloads/uneven-machines.json`.
