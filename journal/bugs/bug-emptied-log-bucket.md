# An emptied log bucket lost appends and unfenced an owner

**Found by** three independent model testers, on real clusters.

**Symptom.** One of three log buckets lost its objects without an outage. A takeover then dropped up to 48 acknowledged appends without an
error, and a paused owner acknowledged appends that no successor had.

**Cause.** Two majorities share one bucket, which may be the emptied one. Its absences and new seals ended the log below a slot with two
copies. Its lost seal and the third bucket, whose seal was collected or never created, accepted the fenced owner's slot.

**Fix.** A slot with two copies commits only after a journal record states its offset. Contenders seal the journal first, so either the
record fails or they see it. A slot with three copies needs no record, since one of the two permanent seals would have refused it. That also
covers epochs that earlier versions sealed.

**Rejected.** Reading the bucket's identity after each answer fails when objects vanish in key order, the identity last
(`UNSAFE_IDENTITY_REPLACES_JOURNAL`). A third permanent seal cannot be created while its bucket is down.

**Cost.** None while three buckets answer within 50 ms of each other. Otherwise each commit waits for a journal PUT, needs the journal's
bucket, and counts towards the 4,000 records of an epoch. Slots that an earlier version committed with two copies have no such record.

**Tests.** `LogLossTest`, `model/bucket_loss.pml`, the simulation's `LogLossFaults`, and the mutants `two-copies-unconfirmed` and
`ignore-committed-log-offset`.
