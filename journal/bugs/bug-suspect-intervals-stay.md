# The rows of suspect commit times were never removed

- **Found by** the model developers, by reasoning, and reproduced in a simulated test.
- **Symptom.** Most takeovers, slow commits and clock disagreements add a row of about 30 bytes, which outlasts all bytes that it describes.
- **Cause.** A row is needed until every segment has dropped the bytes of its interval, and no job computed a container's oldest retained commit time.
- **Fix.** `SuspectIntervalPruner` computes it from each segment's first stored extent and oldest grace period, and from the tables' last commit time. The scan stops at the first page that
  prevents a deletion, and starts there the next time, so a container with old bytes pays for one page. It runs hourly once there are 256 rows, and in each requested collection.
- **Rejected.** Merging the oldest rows needs no scan, and expires nothing early. But a lookup of any time in the merged interval would return its start.
- **Test.** `WrongClockTest.suspectIntervalsOfDeletedBytesAreRemoved` and `manySuspectIntervalsAreRemovedInTheBackground`.
