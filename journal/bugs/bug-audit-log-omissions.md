# The audit log omits a created topic and the end of a request

- **Found by** an independent model tester, on real processes.
- **Symptom.** A topic that a producer created had no line. By the code, a request was cut after 1,024 characters, a refused `DiscardSegment` logged the name that was to be erased, and refusals on the HTTP port were neither logged nor counted.
- **Cause.** Each entry point had to remember the log.
- **Fix.** Automatic creation is audited, a long request continues on further lines, `DiscardSegment` and `ImportMetadata` are logged without user data, and the HTTP port records its refusals like the other. `UpdateAttributes` on an internal segment is still not audited: the interceptor knows only the id. Nor are the tools that write to the store without a node.
- **Test.** `KafkaSecurityTest.heldTopicStaysUsableAndChangesAreAudited`, `MethodRuleTest` and `SecurityEndToEndTest`.
