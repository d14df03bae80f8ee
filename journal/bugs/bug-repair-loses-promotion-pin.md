# A repair lost the pin of a promotion

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** A promoted cluster lost the table chunk with pin 1. After `repair` and `repair release`, the collector deleted chunks that only the repository's backups needed, and a restore from them failed.
- **Cause.** A repair copied the surviving pins, and did not check whether one may be lost.
- **Fix.** If the container began in its store with a restore, and a lost chunk may have had pin 1, the repair creates that pin for all inherited epochs. It does the same for pin 2 after an import.
  The pins of backups and of spare chunks are not replaced: a backup fails when it cannot renew its pin, and the repair has already used the spare chunks.
- **Cost.** The store does not show whether the restore was a promotion, or whether the pin had been released. The operator may therefore have to release a needless pin.
- **Test.** `RestoredStoreRepairTest.lossOfTheTablesKeepsThePinOfAPromotion` and `lossOfTheTablesKeepsThePinOfAnUnprovedImport`.
