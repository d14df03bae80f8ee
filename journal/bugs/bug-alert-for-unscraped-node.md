# A critical alert fired while a new node was not scraped yet

- **Found by** a model, on real processes.
- **Symptom.** `EpochstoreContainersUnavailable` fired on a healthy cluster after a node was added.
- **Cause.** The rule summed the serving containers of the scraped nodes.
- **Fix.** It does not fire if every scraped node reaches ZooKeeper, serves its own containers, and finds all others serving in the assignment.
- **Rejected.** The assignment alone would miss a node that is lost while ZooKeeper is down.
- **Cost.** One more gauge.
- **Tests.** Three cases of `deploy/alerts-test.yaml`, which needs `promtool` and is not in CI; `MonitoringTest` for the gauge.
