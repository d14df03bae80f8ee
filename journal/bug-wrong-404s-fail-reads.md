# Temporary 404s fail reads permanently (partly open)

- **Found by** the model developers, on real processes.
- **Symptom.** While the store answered 404 for an existing object for over 4 s, reads failed with `DATA_CORRUPTED`, which clients do not retry.
- **Cause.** A query treated an absence as damage after its rereads, which are all the same GET.
- **Fix.** After the rereads, `AbsenceVerifier` lists the object's prefix in its bucket, and reads the key once more. The error is `DATA_CORRUPTED`
  only if neither finds it, and otherwise retryable. The status names the object in both cases.
- **Failed attempt.** The first version reported the object as unavailable, a kind of refusal. Simulation seed 83 rejected that, since a message
  must state what the store answered. The object now remains missing for every caller, and only the error code differs.
- **Rejected.** A longer timeout delays the report of every real loss. A listing in the owner's `Rereader` would also run during a takeover,
  which reads tables through it. A 404 for the cluster record cannot tell a restarting store from an emptied bucket.
- **Cost.** One listing per absent object every 10 s while requests need it, at most 4 at a time per container. A request waits up to 2 s for it.
  While the listing is slower or fails, a real loss gets the retryable error.
- **Still open.** A takeover never lists. While wrong 404s for an epoch record, journal record or log header block it, queries get `DATA_CORRUPTED`.
  A store whose listing omits the object too cannot be told from one that has lost it. The log chunk of a damaged extent is not verified.
  An independent model tester showed that wrong 404s for an inherited log create such extents. Appends also failed after 90 s of wrong 404s for tables,
  since a blocked publication reports the unverified failure. Neither case has a test.
- **Tests.** In `PersistentStoreFaultTest`: `readOutlastsThirtySecondsOfWrongAbsences`, `absenceIsRetryableUntilAListingConfirmsIt`,
  `objectThatIsLostAfterWrongAbsencesIsReportedAsCorrupted`, and the expected failure `queryOutlastsWrongAbsencesDuringATakeover`.
