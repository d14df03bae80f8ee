# A resend with another payload of the same length and CRC32C succeeds (fixed where the node reads the original)

- **Found by** a model that listed the documented limits, and reproduced in a simulated test and on real processes.
- **Symptom.** The caller reused a sequence for another payload. The node returned the original's offset instead of `RESEND_MISMATCH`.
  By chance that takes 2^32 attempts, but records of one size that end with their own CRC32C always collide.
- **Cause.** The node keeps only the length and the CRC32C of a retryable append.
- **Fix.** After the batch's commit, `ResendVerifier` reads the originals of the matching resends through the ordinary read path, and compares a 64-bit hash that is never stored.
  It logs a mismatch before it replies. The container's queue does not wait, and neither the protocol nor the format changes, so every client has the fix.

Two appends of one batch are compared in memory. We first read uncommitted originals after their commit too, which made their resends wait for a table and failed `duplicateOfAnUncommittedAppendNeedsNoTable`.

Only that option was built.

| Rejected option | Obstacle |
|---|---|
| Compare the bytes in the container's queue | Every other mutation would wait for chunk reads |
| Store a second checksum | Another pass over every payload, and a new format. The fingerprint in rows, in imports and in the digest has no room for it |
| Put another function in the 32-bit field | Readers of the log verify payloads with it, and callers have stored digests of it |
| The Java client reads the original | It helps neither other clients nor principals that may only append |

## Cost

A batch without a resend has one more future. A resend waits for the read of its original, of which a batch has 64 in flight.

These are the seconds for one request of correct resends of 1,000 bytes by the generation of the originals, on the emulator's `s3-standard` profile. Each is a single run on four overloaded cores.

| Resends | Before | 16 reads in flight | 64 |
|---|---|---|---|
| 4,096 of one writer | 0.55 | 0.53 | 0.54 |
| The same after a crash | 0.51 | 1.22 | 1.08 |
| The same after a checkpoint and a crash | 1.11 | 0.93 | 0.66 |
| One for each of 2,000 segments | 0.19 | 0.96 | 0.47 |
| The same after a crash | 0.92 | 2.41 | 1.71 |
| The same after a checkpoint and a crash | 1.31 | 7.24 | 3.08 |

We expected no cost after a crash alone, and there is none until the checkpoint that follows a takeover within seconds. A row does not name the generation of its appends, so the node then reads the originals.
That probably explains the fifth row. These are three alternating runs of its 2,000 resends, with the later corrections below. The main job was not measured.

| Resends after the restart | Without the comparison | With it |
|---|---|---|
| At once, before the first pack exists | 0.38, 0.34, 0.37 | 0.37, 0.38, 0.36 |
| 5 s later, after the checkpoint | 0.29, 0.31, 0.33 | 1.12, 0.80, 0.85, with 4 GETs of the pack |

The first version [stalled replies while GETs were slow](bug-slow-gets-stall-resends.md), [let a repeated mismatch end the refusal](bug-repeated-mismatch-ends-refusal.md) and [skipped readable originals](bug-unreadable-original-skips-others.md).

## Open

| Case | Why the length and CRC32C still decide |
|---|---|
| The original is truncated, damaged, or unreadable for 3 s | A refusal would also fail every correct resend, and stop appends during an outage of a chunk bucket |
| The batch's 5 s or the stream's budget have elapsed | A call must complete within 30 s |
| The generation of the original resends it, and it is uncommitted or in an inherited log, with no mismatch before it | That is the retransmission after a broken stream or a takeover, which all writers send at once. A caller that replays has called `OpenWriter` |
| `verifyReplay` | The digest is computed from log headers, and sends no payload |

A new append that a caller sends before the reply to its resend is stored, and reported as stored, although the resend then fails. The Java client waits for that reply.

A client of version 0.2 also reports `SEQUENCE_EXPIRED` as success. No node can fix that: it [cannot compare](bug-expired-resend-not-compared.md) an expired resend alone, and another error would fail that client's correct replays.

- **Tests.** `ResendComparisonTest`, in which `resendWithAnotherPayloadIsRefusedAfterTheTruncationOfItsOriginal` is an expected failure.

## More than 4,096 unacknowledged appends

The node stores them, and that gives no wrong answer. On real processes, 40,960 appends were resent from memory, after a crash and after a checkpoint, with the same and with other payloads.
The last 4,096 got their offsets or `RESEND_MISMATCH`, all earlier ones `SEQUENCE_EXPIRED`, and none was stored twice. A refusal would fail the Java client, which exceeds the limit while a callback blocks.
