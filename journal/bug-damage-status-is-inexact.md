# A new epoch forgets known damage (open)

- **Found by** the model developers, by reasoning, and reproduced in a simulated test.
- **Symptom.** After a move or takeover, the status and metrics show no damage until a request needs the object again. By reasoning, they also keep
  reporting damage in the truncated part of an extent.
- **Cause.** `DamageRegistry` is in the memory of one epoch, and tracks whole extents.
- **Tried.** No fix yet.
- **Test.** `PersistentStoreFaultTest.knownDamageIsStillReportedAfterAHandoff`, an expected failure.
