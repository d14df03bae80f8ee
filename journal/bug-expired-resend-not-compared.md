# An old resend with another payload succeeds (open)

**Found by** a model's review. An independent model tester reproduced it.

**Symptom.** After five acknowledged appends, a resumed writer sends another payload as sequence 2. It succeeds with `UNKNOWN_OFFSET`, and
is not stored.

**Cause.** The writer's row drops the fingerprints of acknowledged sequences, and the client treats `SEQUENCE_EXPIRED` as success, so
that a gateway can replay its records from any sequence.

**Proof that bounded state cannot decide it.** Suppose that a state S accepts every identical replay of sequences k to n and refuses
every different one, even if only at the replay's end. Let each payload be one of two values. A replay of n alone against a copy of S
reveals payload n. A replay of n - 1 and the known payload n then reveals payload n - 1, and so on. S thus determines n bits, and has at
least that size. The segment's bytes cannot serve as S, since truncation removes them and the writer outlives that.

The simpler argument, that two such histories have equal rows, holds only for today's row: a running digest would distinguish them.

**What remains possible.** None of these was built.

| Option | Why it does not close the bug |
|---|---|
| Fail every expired resend | It fails the documented replay of identical payloads |
| A running digest in the row | It checks only a replay from sequence 1, and only at its end, when the earlier futures have succeeded |
| Always keep the last N fingerprints | It moves the limit, for 8 N bytes in each row that a checkpoint writes |
| A stored fingerprint of every append | Complete, but 8 bytes per append that retention can never free, and absent for existing data |

The last sequence's fingerprint is always kept, and new appends wait for all resends. A replay that differs there fails before it stores anything.

**Test.** `ApiEndToEndTest.expiredResendWithAnotherPayloadFails`, an expected failure. It also asserts the preceding paragraph.
