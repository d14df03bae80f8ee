# One slow GET fails a large read (open)

- **Found by** an independent model tester of third-party stores.
- **Symptom.** A GET of 4 MiB arrives at 2 kB/s, and its read times out. A new read takes 3 s.
- **Cause.** Requests above 2 MiB are not hedged, and a connection has no minimum rate.
- **Tried.** No fix yet. A minimum rate must not fail the transfers of a saturated link.
- **Test.** `PersistentStoreFaultTest.largeReadOutlastsOneSlowResponse`, an expected failure.
