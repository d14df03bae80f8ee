# An unavailable container blocks large appends to others

- **Found by** a model's review of the client.
- **Symptom.** While one append above its share of the client's buffer waits for an unavailable container, all other such appends of that client wait too.
- **Cause.** `AppendBuffer` admits one oversized append at a time.
- **Tried.** Commit 00c8fe69 sent one for each container while its caller stayed blocked. An interrupt cannot withdraw a sent append, so an independent
  model tester's single thread held 976 MiB against a limit of 255 MiB, and exhausted its heap. It was undone.
- **Test.** `AppendBufferTest.unacknowledgedOversizedAppendDoesNotBlockThatOfAnotherContainer`.

## Closed

The tried design is back with a bound: after one interrupted caller, no further append is sent this way until that one is the oldest or has a result.
A thread thus leaves at most one behind (`interruptedCallerLeavesOnlyOneOversizedAppendBehind`).
