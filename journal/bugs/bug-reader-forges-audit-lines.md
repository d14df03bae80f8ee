# A reader forges audit lines

- **Found by** an independent model tester, on real processes.
- **Symptom.** Line breaks in the `reason` of `LeaveGroup` wrote lines that could not be told from the audit log's.
- **Cause.** Kafka's coordinator logs its clients' text unescaped, to the same stream.
- **Fix.** `LogLineStream` escapes every line of every logger, including stack traces and `java.util.logging`. Kafka's loggers omit INFO.
- **Test.** `LogLineStreamTest`.
- **Cost.** A log line is cut after 5,000 characters, and the log has no rebalances of groups.
