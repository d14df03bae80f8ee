# An unavailable container blocked large appends to others

- **Found by** a model's review of the client.
- **Symptom.** While one append above its share of the client's buffer waited for an unavailable container, all other such appends of that client waited too.
- **Cause.** `AppendBuffer` admitted one oversized append at a time.
- **Fix.** A blocked caller holds its payload anyway. So each container may send one oversized append, and every caller but the first stays blocked until
  its append has a result, fits its share, or has become the first. `tryAppend` cannot block, and still returns empty.
- **Rejected.** Admitting one for each container without blocking would exceed the buffer by 16 MiB for each container, even with one application thread.
- **Cost.** An interrupt or a timeout cannot withdraw an append that was sent. `append` then returns its future, and that payload, at most one for each container,
  exceeds the limit until it has a result.
- **Tests.** `ConcurrentUseTest.oversizedAppendIsSentWhileThatOfAnotherContainerIsUnacknowledged` and
  `AppendBufferTest.unacknowledgedOversizedAppendDoesNotBlockThatOfAnotherContainer`. Its `oversizedAppendsAreAcceptedOneAtATimeInRotation` asserted the opposite of the latter, and
  now checks the same order for the return of the callers.
