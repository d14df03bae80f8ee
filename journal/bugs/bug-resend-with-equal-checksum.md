# A resend with another payload of the same length and CRC32C succeeds (open)

- **Found by** a model that listed the documented limits, and reproduced in a simulated test.
- **Symptom.** The caller reuses a sequence for another payload, which the protocol forbids. The node returns the original's offset instead of `RESEND_MISMATCH`.
  By chance that takes 2^32 attempts, but records of one size that end with their own CRC32C always collide.
- **Cause.** The node keeps only the length and the CRC32C of a retryable append.

| Option, compared by analysis | Obstacle |
|---|---|
| Compare the bytes | The container's queue waits for each comparison. After a takeover all writers resend at once, and the originals are not in memory. A truncated original cannot be read at all |
| Store a second checksum | It needs another pass over every payload and 4 more bytes for each append. The fingerprint in rows, in the import of writers and in the protocol's digest has no room for it |

A client of version 0.2 also reports `SEQUENCE_EXPIRED` as success. No node can fix that: it [cannot compare](bug-expired-resend-not-compared.md) an expired resend alone, and another error would fail that client's correct replays.

- **Test.** `WriterLifetimeTest.resendWithAnotherPayloadOfEqualLengthAndChecksumIsRefused` is an expected failure.
