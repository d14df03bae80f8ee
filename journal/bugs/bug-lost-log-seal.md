# A fenced owner acknowledged after the loss of its log seal

**Found by** a model's review. An independent model tester reproduced it.

**Symptom.** The store lost the only log seal of a paused owner. The owner resumed, created that slot, and acknowledged an append at an
offset that its successor had also assigned.

**Cause.** One object fenced the log.

**Fix.** After a log PUT succeeds, the owner reads the second journal slot after its last record. A contender seals the journal before the
log, and one of its two seals is always in that slot. [Fences](bug-lost-log-seal-and-journal-slot.md) have since replaced that read.

**Rejected.** A second log seal does not stop the slot below it. A proof of ownership from before the PUT, however recent, fails because the
PUT can be delayed (`UNSAFE_CONFIRM_BEFORE_PUT`). A probe for the next epoch misses a contender that has sealed and not yet claimed.

**Cost.** With one log copy, each commit takes one more GET and its round trip, and needs the journal's bucket. A handoff takes two more.

**Tests.** `LogLossTest.fencedOwnerCommitsNothingAfterTheLossOfItsOnlyLogSeal`, `model/bucket_loss.pml`, and the mutant `one-copy-unconfirmed`.
