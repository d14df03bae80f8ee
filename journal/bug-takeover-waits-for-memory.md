# Inherited logs that cannot checkpoint block other takeovers (open)

**Found by** a model's review, and reproduced by an independent model tester.

**Symptom.** Three containers with large logs cannot checkpoint, and empty containers on their node do not open.

**Cause.** Their headers fill the takeover budget and its overdraft, and memory is granted in order of admission.

**Not fixed; no attempt was built.** Letting small takeovers pass does not suffice, since no memory may be free. A reserve would have to come out of the budget, and
a takeover that outgrows it would have to be abandoned. Exempting small takeovers instead would add their headers, for any number of containers, to the heap bound.

**Test.** `BlockedContainerTest.inheritedLogsThatCannotCheckpointStopNoOtherTakeover`, an expected failure.
