# One slow GET fails a large read (open)

- **Found by** an independent model tester of third-party stores.
- **Symptom.** A GET of 4 MiB arrives at 2 kB/s, and its read times out. A new read takes 3 s.
- **Cause.** Requests above 2 MiB are not hedged, and a connection has no minimum rate.
- **Tried.** Hedging larger GETs after 2 s, from their own budget, completed that read, but was undone. Without a median, it copied a node's first
  large read on a saturated link too: for an independent model tester, 4 MiB took 36 s instead of 19 s at 2 Mbit/s, and timed out at 500 kbit/s. It also failed
  `AdaptiveLimitTest.slowStoreDoesNotLimitReaders`, even with a delay of 20 s. A minimum rate must not fail the transfers of a saturated link.
- **Test.** `PersistentStoreFaultTest.largeReadOutlastsOneSlowResponse`, an expected failure.
