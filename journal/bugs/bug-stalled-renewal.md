# A renewal that could not finish blocked all requests

**Found by** an independent model tester.

**Symptom.** While journal PUTs failed, a container answered nothing, reported `SERVING`, and never moved.

**Cause.** The owner queued all requests before it waited for its journal record in flight, and that wait was not reported.

**Fix.** The owner serves until that record has committed. A renewal counts as a pending commit, so one that stalls on another PUT moves the container after 6 s.
If that PUT fails for all nodes, the container [waits for its bucket](bug-bucket-outage-stops-takeovers.md).

**Cost.** A renewal starts up to one journal PUT later.

**Tests.** `BlockedContainerTest.ownerServesWhileAJournalRecordDelaysItsRenewal` and `stalledRenewalIsReportedAsAWait`.
