# A large `read` timed out although it progressed

- **Found as** the recorded cost of [one deadline](../decisions/deadlines.md).
- **Symptom.** With the default settings, a `read` of 150 MB over a link of 10 Mbit/s failed after 2 minutes. Version 0.2.0 completed it.
- **Cause.** One timeout covers the whole read, since [a request could outlast its timeout](bug-request-outlasts-timeout.md). No single rule keeps both promises.
- **Fix.** A timeout from `setRequestTimeout` remains a deadline, because the application relies on it. The default starts again with each response.
- **Rejected.** Extending every timeout by the bytes received would break the bound that an application has chosen.
- **Cost.** With the default, a `read` that keeps receiving data has no bound on its duration.
- **Tests.** `SegmentReadTest.receivedBytesRestartTheDefaultTimeout`, beside the unchanged `receivedBytesDoNotRestartTheTimeout`.
