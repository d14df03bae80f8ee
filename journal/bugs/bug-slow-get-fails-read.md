# One slow GET failed a large read

- **Found by** an independent model tester of third-party stores.
- **Symptom.** A GET of 4 MiB arrived at 2 kB/s, and its read timed out. A new read took 3 s.
- **Cause.** Requests above 2 MiB are not hedged, and a connection had no minimum rate.
- **Fix.** The transport measures each GET's body every 10 s. It fails the GET if the rest would take over 16 times the time so far, and the scheduler repeats
  it on another connection. The repetition has no such limit, so a saturated link still completes every transfer.
- **Cost.** A GET that needs over 170 s on a saturated link restarts once, which wastes at most a sixteenth of its time. A repetition that is slow too is awaited.
- **Failed attempt.** Hedging larger GETs after 2 s, from their own budget, completed that read, but was undone. Without a median, it copied a node's first
  large read on a saturated link too: for an independent model tester, 4 MiB took 36 s instead of 19 s at 2 Mbit/s, and timed out at 500 kbit/s. It also failed
  `AdaptiveLimitTest.slowStoreDoesNotLimitReaders`, even with a delay of 20 s.
- **Left open by that fix.** An independent model tester's read of 4 MiB still timed out at 27 kB/s, and at 2 kB/s from 3.7 MB on. A lower factor would waste more of a
  saturated link; continuing at the received offset would not, but was not built. `HttpConnectionTest.responseThatWouldOutlastARequestTimeoutIsRestarted` was an expected failure.
- **Tests.** `HttpConnectionTest.responseFailsOnlyIfItsRestWouldTakeFarLongerThanItsStart` and `HttpTransportTest.slowResponseFailsOnceAndItsRepetitionMayTakeAnyTime`.
  They replace a simulated GET that was silent for 2 minutes. The simulated store has no transport, whose stall timeout ends such a GET.
  `SlowResponseTest` bounds a container's whole read at 30 s, through the transport and in real time.

## Closed

A GET whose rest would take over 80 s now [continues at its offset](../decisions/deadlines.md) on another connection, as often as needed.
