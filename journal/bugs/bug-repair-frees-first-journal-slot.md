# `repair` released a permanent journal slot

Found by a model reviewer.
After the loss of an epoch record, the first journal slot of the previous epoch was collected, although it excludes a second claimant.

**Cause.** `SlotDisposal` kept only the seals of that epoch.

**Fix.** It keeps slot 1, and seals it if it is absent.

**Cost.** One small permanent object for each such epoch.

**Test.** `LostMetadataRepairTest.firstJournalSlotOutlivesTheLossOfTheNextEpochRecord` and `damagedFirstJournalSlotStaysOccupied`.
