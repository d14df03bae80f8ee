# Requests waited without an error for a takeover that could not read an object

- **Found by** the model developers, as the remainder of [an earlier fix](bug-unreadable-object-taken-for-outage.md).
- **Symptom.** If the GETs of a record or log header always failed, every request to the container waited until its client's timeout, which named no cause.
  Only the status named the key, and not after a handoff.
- **Cause.** An opening container queues all requests, and the check for an unreadable object only fed the status.
- **Fix.** Once a GET has gone unanswered for 60 s while its bucket answers others, the node logs an error, and fails waiting and new requests with `UNAVAILABLE` and the key.
  The check also covers the claim of a handoff.
- **Kept.** The takeover continues to read, like that of a `DAMAGED` container, and the container opens when the object is readable. It is still failed over, since the fault may be one node's.
- **Rejected.** Treating the object as corrupt after a number of attempts. A scan ignores a corrupt slot above the end, so a throttled probe could hide the proof of a loss.
- **Test.** `PersistentStoreFaultTest.journalRecordWhoseGetsAlwaysFailIsReportedAsDamaged`.
