# The refusal behind a mismatched resend ended at a takeover

- **Found by** an independent model tester, in the fix of [the append behind a mismatched resend](bug-api-steps-omit-resend-rule.md).
- **Symptom.** Sequence 1 got `RESEND_MISMATCH` and sequence 2 `SEQUENCE_GAP`. After `container move`, sequence 2 was stored, against step 6 of `docs/api.md`: 3 of 3 attempts.
  It was also stored after an eviction of the writer, or if the original was uncommitted or unreadable. The Java client holds new appends until its resends have succeeded, and was not affected.
- **Cause.** A mismatch was noted only in the writer's cached row. A resend whose original was not in the committed state was compared after its commit, when later appends had been applied.
- **Fix.** Format 11 logs the mismatch and keeps it in the writer's row. The comparison also searches the uncommitted chunks and the resend's own batch, so each resend has its outcome before
  it is applied. The second comparison after the commit is deleted. A resend whose original is unreadable counts as a mismatch until it succeeds.
- **A second mismatch was forgotten.** Another independent model tester resent two sequences with other payloads, and corrected only the first. Only the lowest mismatch was kept. The row now has a bit for each retryable sequence.
- **Cost.** One log operation when a mismatch starts or ends. Each round of comparisons encodes the header of the open chunk once more.

  | Rejected by analysis | Why |
  |---|---|
  | After a row load, require a matching resend of the sequences above `acknowledged_sequence` | Refuses a correct client that has dropped the payload |
  | Log an `OpenWriter` that fences the generation | The corrected resend gets `WRITER_FENCED`, which tells released clients that another process has the id |
  | Let the queue wait until the original has committed | Each broken connection would stop the whole container for one commit |

- **Tests.** The six tests of `WriterLifetimeTest` whose names start with `appendBehindA`.
