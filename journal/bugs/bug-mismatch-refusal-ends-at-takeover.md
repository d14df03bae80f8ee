# The refusal behind a mismatched resend ends at a takeover

- **Found by** an independent model tester, in the fix of [the append behind a mismatched resend](bug-api-steps-omit-resend-rule.md).
- **Symptom.** Sequence 1 got `RESEND_MISMATCH` and sequence 2 `SEQUENCE_GAP`. After `container move`, sequence 2 was stored, against step 6 of `docs/api.md`: 3 of 3 attempts.
  The Java client holds new appends until its resends have succeeded, and is not affected.
- **Cause.** A mismatch is noted only in the writer's cached row, which a takeover or an eviction drops.
- **Open.** A mismatch writes nothing. The next owner therefore has the same state, and gets the same request (sequence 2, `acknowledged_sequence` 0), as for a client whose sequence 1 succeeded
  and whose application has not processed that result yet. Step 3 permits that client, so no rule on the request alone can refuse one and accept the other. These changes were rejected by analysis, and none was built:

  | Change | Why not |
  |---|---|
  | After a row load, require a matching resend of the sequences above `acknowledged_sequence` | Refuses the second client, which has dropped the payload, after each takeover and eviction |
  | Log an `OpenWriter` that fences the generation | The corrected resend gets `WRITER_FENCED`, which tells released clients that another process has the id |
  | Store the sequence in the writer's open token | Tokens are arbitrary values, so it is ambiguous. A delayed retry of `OpenWriter` would fence its own caller |
  | Keep the note when its row is evicted | Unbounded memory, and a takeover still drops it |

  A fix needs a log operation and a field of the writer's row, and so a new version of the format. Step 6 states what holds until then.
- **Test.** `WriterLifetimeTest.appendBehindAMismatchedResendIsNotStoredByTheNextOwner` is expected to fail.
