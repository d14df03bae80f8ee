# An unreadable original prevents the comparison of other resends (fixed)

- **Found by** an independent model tester, on real processes, in the [comparison of bytes](bug-resend-with-equal-checksum.md).
- **Symptom.** A batch resent sequence 1, whose chunk was lost, and another payload for sequence 2, whose original was readable. Both succeeded.
- **Cause.** A failed read dropped the rest of its range, and a timeout dropped all ranges of the batch.
- **Fix.** After a failure, `ResendVerifier` reads the current original alone, since other bytes of the range may have failed, and the rest as two concurrent ranges. A timeout affects only its own read.
  The batch's [deadline](bug-slow-gets-stall-resends.md) still applies, so many originals that time out can prevent the comparison of others.
- **Test.** `ResendComparisonTest.originalAfterAnUnreadableOneIsCompared`, with a refused GET and with a timeout. The tester's script now gets `RESEND_MISMATCH` for sequence 2.
