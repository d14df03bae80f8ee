# A repair could replace a committed slot with a seal

**Found by** a model's review of [the fences](bug-minio-read-error-overwrites-seal.md), and reproduced on a simulated store.

**Symptom.** An owner committed between a repair's listing and its fence. The store accepted a create of an existing key, as MinIO does after a disk read error.
The repair's seals replaced the new journal records or log copies, and a segment or an acknowledged append was lost.

**Cause.** A takeover reads each end after its fence. `SurvivingSlots` relied on the listing, and on the failure of the create.

**Fix.** It reads each slot after the fence, and sends no seal to one that is written.

**Cost.** One GET for each copy that a repair seals.

**Test.** `RepairConcurrencyTest.repairOverwritesNoCommittedSlot`.
