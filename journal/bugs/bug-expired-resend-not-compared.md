# An old resend with another payload succeeds

**Found by** a model's review. An independent model tester reproduced it.

**Symptom.** After five acknowledged appends, a resumed writer sends another payload as sequence 2. It succeeds with `UNKNOWN_OFFSET`, and
is not stored.

**Cause.** The writer's row drops the fingerprints of acknowledged sequences, and the client treats `SEQUENCE_EXPIRED` as success, so
that a gateway can replay its records from any sequence.

**The wrong proof.** We had argued that bounded state cannot decide it: a state that accepts every identical replay of sequences k to n, and
refuses every other, reveals all n payloads. That assumes that the node decides alone. The caller can keep the digest at k - 1, and the node
then needs only the digest at n.

**Fix.** The writer's row has a digest of all its appends, which `OpenWriter` returns. `SegmentWriter.verifyReplay` compares a replay with it.
An expired resend succeeds only if that call has covered it with the same length and CRC32C. A resend of an append that format 1 recorded
without a fingerprint also succeeded without a comparison, and now gets `SEQUENCE_EXPIRED`.

| Decision | Rejected | Why |
|---|---|---|
| The digest is a sum of mixed (sequence, length, CRC32C) | A hash chain | The log is replayed before the stored row is merged, which only a sum allows. One changed fingerprint always changes it |
| The caller computes its digest from its payloads | A digest in each `AppendResult` | The record's constructor is public, and a resumed writer could not fill it for its resends |
| An unverified resend fails the writer | Fail only its future | `close` would have to throw anyway, and new appends would follow unverified ones |
| `OutcomeUnknownException` | `RequestRefusedException` | The payload is usually stored. A caller that believed a refusal would append it twice |
| An explicit call | Hold the futures until the replay reaches the last sequence | A caller that joins each append would hang, and the held results have no bound |
| An older row starts its digest at 0, and counts the appends that it covers | No digest for older writers | A gateway keeps its writer id for years |

The commands resend nothing across processes. Their documented way to continue an upload skipped the segment's length without a comparison, so a changed
file was spliced onto the old prefix. `segment append --resume` now compares those bytes.

**Cost.** 11 to 15 bytes in a writer's row, and three multiplications for each append. A cached row stays at 64 bytes, because its two sequences now share a word.

**Limits.** A client of version 0.2 still reports `SEQUENCE_EXPIRED` as success. Two payloads with one length and CRC32C are not distinguished, as for any resend.

**Tests.** `ApiEndToEndTest.expiredResendWithAnotherPayloadFails` and the two after it. `WritersAreRemembered` compares the digest at each open,
and the cluster simulation, the verifier and the harness verify their replays.
