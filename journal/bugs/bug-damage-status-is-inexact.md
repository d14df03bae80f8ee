# A new epoch forgot known damage

- **Found by** the model developers, by reasoning, and reproduced in a simulated test.
- **Symptom.** After a move or takeover, the status and metrics showed no damage until a request needed the object again, so an alert cleared by itself.
- **Cause.** `DamageRegistry` is in the memory of one epoch.
- **Options.** Passing the registry in a handoff misses crashes. Storing the failures would let a successor report an object that has since been
  restored or repaired. We store only keys and ranges, and the successor reads each once, so the table is never taken as proof.
- **Cost.** One publication for each change. An undamaged container makes no request, because no table chunk's bounds reach that prefix.
- **Remains.** Damage that the owner found but could not publish, as behind a damaged table or in its last round trips, is found again only by a read.
  The registry tracks whole extents, so by reasoning it also keeps damage in the truncated part of one.
- **Tests.** `PersistentStoreFaultTest.knownDamageIsStillReportedAfterAHandoff` and `knownDamageOutlastsCrashesUntilTheObjectIsRestored`.
