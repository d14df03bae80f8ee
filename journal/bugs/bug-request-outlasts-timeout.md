# A request can outlast its timeout

- **Found by** a model's review of the client, and the cluster simulation's `EveryCallGetsAResult`.
- **Symptom.** An append or a read fails later than its request timeout.
- **Cause.** The copy of an append that is resent after a read error on the node had a new timeout. The timeout of an append starts only once
  fewer than 4,096 others of its writer precede it. Each response restarts the timeout of a read.
- **Fix.** The copy keeps the timeout.
- **Cost.** Resends end 500 ms sooner. If the last has no reply at the timeout, the append gets `OutcomeUnknownException` instead of the node's error.
- **Left open by that fix.** The other two causes, for which no fix was built. A timeout from submission would fail a writer whose backlog is being
  acknowledged, and a large read that progresses on a slow link. The released documentation promises that both succeed, and they can do so
  only by outlasting the timeout, so no compatible fix exists.
- **Rejected.** A shorter timeout without progress once the first has elapsed would pass both tests, but fail such requests in an ordinary takeover.
  Blocking `append` at 4,096 appends would break the promise that a large enough buffer absorbs a stall.
- **Tests.** `FailureIsolationTest.readErrorDoesNotRestartTheTimeout`. Its `timeoutOfAppendIncludesItsWaitBehindAFullWindow` and
  `SegmentReadTest.receivedBytesDoNotRestartTheTimeout` were expected failures.

## Closed

Both now have [one deadline](../decisions/deadlines.md), which is a documented change of behavior.
