# A repair failed the readers of an intact container

Found by an independent model tester of the operator's tools.
During `repair --release-quarantine`, reads and subscriptions ended with `DATA_CORRUPTED`.

**Cause.** A takeover reported the reservation of a repair as a corrupt epoch record.

**Fix.** A reservation is a condition of its own, and requests get the retryable `CONTAINER_UNAVAILABLE`.

**Cost.** None.

**Test.** `RepairTest.queriesAreRetryableWhileARepairReservesTheContainer`.
