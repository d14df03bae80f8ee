# `segment read` without an offset failed under retention

Found by an independent model tester of the clients.
About 1 of 60 commands exited with 4.

**Cause.** Retention passed the start offset between the lookup and the read.

**Fix.** Until it has written a byte, the command continues at the new start offset, also with `--since`. The first fix omitted `segment tail --since`,
which failed 6 of 50 times for another tester.

**Cost.** None.

**Test.** `CommandEndToEndTest.readWithoutAnOffsetSkipsBytesThatAreTruncatedAfterItsLookup` and `tailSinceATimeSkipsBytesThatAreTruncatedAfterItsLookup`.
