# An unavailable container blocks large appends to others (open)

- **Found by** a model's review of the client.
- **Symptom.** While one append above its share of the client's buffer waits for an unavailable container, all other such appends of that client wait too.
- **Cause.** `AppendBuffer` admits one oversized append at a time.
- **Tried.** No fix yet. One for each container would remove the bound on the buffer.
- **Test.** `AppendBufferTest.unacknowledgedOversizedAppendDoesNotBlockThatOfAnotherContainer`, an expected failure.
