# Oversized zstd batches stopped a node for minutes

- **Found by** an independent model tester.
- **Symptom.** After four requests of 2 MB, no other client got an answer for 126 s.
- **Cause.** Validation yielded only after a valid batch, and had no deadline.
- **Fix.** A scan yields after each 256 KiB, and a request between its batches. Validation ends 2 s after the timeout of the request. Lookups by time yield too.
- **Cost.** Such a request still uses spare processor time until its timeout.
- **Test.** `BatchValidatorTest.scanOfAnOversizedBatchYieldsItsThread`.
