# A killed node disappeared from the status page

- **Found by** a model, on real processes.
- **Symptom.** A few seconds after a node was killed, the page listed only healthy nodes.
- **Cause.** The page listed the members of the assignment, from which the controller removes a failed process once its session expires.
- **Fix.** Each node remembers the node ids that left without a drain, and lists them as `failed` until they return, for at most a day.
- **Rejected.** A list in the assignment would outlast restarts, but every delta would carry it.
- **Cost.** A node that starts after the removal does not list it. One that was replaced under another id stays listed for the day.
- **Test.** `MonitoringTest.listsANodeThatHasLeftOnlyIfItWasNotDrained`.
