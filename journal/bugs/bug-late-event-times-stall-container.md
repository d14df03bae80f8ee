# Late event times stopped a container for minutes

Found by an independent model tester.
With 6,000 segments whose event times were 1 s out of order, no checkpoint ended for 150 s.

**Cause.** A late time is a range deletion, and the publication scanned the ranges one after another, with a GET for each.

**Fix.** It sorts the ranges, and loads the first blocks of 128 at a time. One range with millions of attributes had [a later fix](bug-old-event-time-stalls-container.md).

**Test.** `AttributeTest.checkpointReadsTheBlocksOfRangeDeletionsInParallel`.

**Cost.** A second cache lookup for each range and run.
