# One slow GET failed a large read

- **Found by** an independent model tester of third-party stores.
- **Symptom.** A GET of 4 MiB arrived at 2 kB/s, and its read timed out. A new read took 3 s.
- **Cause.** Requests above 2 MiB were not hedged, and a connection has no minimum rate.
- **Fix.** Larger GETs are hedged too, from their own budget, so that one copy cannot exhaust that of the small requests.
- **Rejected.** A minimum rate would fail the transfers of a saturated link. The hedge delay follows the median, so it grows there.
- **Cost.** At most 5% more bytes for large reads, after an initial 8 MiB. As for small ones, slow GETs beyond that share get no copy.
  Without a median, a node's first large read is copied after 2 s, and takes twice as long on a saturated link. For an independent model tester, 4 MiB took 36 s
  instead of 19 s at 2 Mbit/s, and timed out instead of taking 75 s at 500 kbit/s. A longer delay only moves that range.
- **Test.** `PersistentStoreFaultTest.largeReadOutlastsOneSlowResponse`.
