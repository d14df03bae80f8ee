# A repair made a stored prefix position unusable

Found by an independent model tester. After the loss of a table chunk and a repair, every resumption ended with `INVALID_ARGUMENT`, also for intact containers.

**Cause.** A segment whose name is lost keeps its id under `lost+found/`. A position with a live id outside its prefix counted as a bad request.

**Fix.** Such a segment is reported to the listener as removed, with an error, and the others continue.

**Test.** `PrefixTest.segmentThatARepairHasRenamedIsReportedAndTheOthersContinue`.
