# A fenced owner acknowledged after the loss of its log seal and a journal slot

**Found by** a model's review of [the fix for a lost log seal](bug-lost-log-seal.md). An independent model tester reproduced it with three log buckets too.

**Symptom.** The store lost a log seal, and either a journal seal or the last journal record. The fenced owner acknowledged an append that its successor lacked.

**Cause.** The owner learned of a takeover only from seals. Their keys depend on where the contender finds the end, and the owner itself sends PUTs to them.

**Fix.** The journal and the log each have a fence: a fixed key that the owner never writes. A contender creates it before any seal in that bucket, and an owner's
PUT counts only if a later GET finds no fence. Any number of seals may now be lost or [overwritten](bug-minio-read-error-overwrites-seal.md), and one fence too.

**Rejected.**

- A read of the first journal slot too covers one lost record, and neither overwritten seals nor three log buckets.
- A probe for the next epoch misses a contender that has sealed and not yet claimed (`UNSAFE_PROBE_NEXT_EPOCH`).
- Any read in a chunk bucket stops three log buckets during its outage. So the log's fence is in the log buckets.

**Failed attempt.** The first version fenced one majority, and then sealed any. Spin showed that one lost bucket and one overwritten seal defeat that
(`UNSAFE_SEAL_IN_UNFENCED_BUCKET`).

**Limit.** If the store loses every object of a takeover that the owner reads, its responses equal those without a takeover. That now takes the only log seal and
both fences, or a seal and a fence in each of two buckets. More objects raise that number, and no rule removes it.

**Cost.** One more round trip for each journal record, and for each commit in three log buckets. With one copy, a second GET in the same round. A failover takes two
more round trips, and leaves two to four permanent objects of 45 bytes. Its simulated median rose from 377 to 454 ms.
A handoff has no fence. Latency on real processes was not measured.

**Also fixed.** The later third copies made more commits use a journal record. A contender read such a slot in one bucket only, tried to copy it, and stopped if its
payload was corrupt in all. It now inherits the slot if two buckets have it, and the owner contains the damage.

**Tests.** `JournalLossTest.fencedOwnerCommitsNothingAfterTheLossOfItsLastRecordAndItsLogSeal`, `SealOverwriteTest`, `model/seal_overwrite.pml`, and the mutants
`skip-fences`, `ignore-log-fence` and `ignore-journal-fence`.
