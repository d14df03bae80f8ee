# The rows of suspect commit times are never removed (open)

- **Found by** the model developers, by reasoning, and reproduced in a simulated test.
- **Symptom.** Most takeovers, slow commits and clock disagreements add a row of about 30 bytes, which outlasts all bytes that it describes.
- **Cause.** A row is needed until every segment has dropped the bytes of its interval, and no job computes a container's oldest retained commit time.
- **Tried.** No fix. Removing a row too early would expire bytes early.
- **Test.** `WrongClockTest.suspectIntervalsOfDeletedBytesAreRemoved`, an expected failure.
