# A repeated resend of another payload ends the refusal of new appends (fixed)

- **Found by** an independent model tester, on real processes, in the [comparison of bytes](bug-resend-with-equal-checksum.md).
- **Symptom.** After `RESEND_MISMATCH` for a payload of equal length and CRC32C, a batch with that resend and a new append stored the new append.
- **Cause.** A matching fingerprint cleared the mismatch before the bytes were compared. A retransmission after a takeover cleared it without any comparison.
- **Fix.** A resend of a mismatched sequence is always verified. `SetMismatchCommand` clears the mismatch afterwards, before the reply, if the bytes match or cannot be read.
- **Progress.** Go-back-N sends new appends together with the correct resend, and a client reports `SEQUENCE_GAP` for its oldest append. While the verification runs, a new append therefore gets `CONTAINER_UNAVAILABLE`,
  which every version of the Java client retries; that was checked in their source only. If the resend mismatches, the new appends of its own batch get `SEQUENCE_GAP`.
- **Cost.** Such a new append needs one retry. Two tests of `WriterLifetimeTest` expected its immediate success, and now expect the retryable error and the success of the retry.
  Pending verifications are in the epoch's memory, so a new append that is applied just after a renewal of the epoch can get `SEQUENCE_GAP` although its resend succeeds.
- **Not built.** A comparison in the container's queue would stop all mutations for chunk reads. Applying the new append after the verification would reorder it with later batches.
- **Tests.** `repeatedResendWithAnotherPayloadDoesNotEndTheRefusal` and `newAppendThatAccompaniesACorrectedResendGetsARetryableError` in `ResendComparisonTest`.
