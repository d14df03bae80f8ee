# Temporary 404s failed requests permanently

- **Found by** the model developers, on real processes. An independent model tester of the first fix found the cases of an inherited log and of a blocked publication.
- **Symptom.** While the store answered 404 for an existing object for over 4 s, reads failed with `DATA_CORRUPTED`, which clients do not retry.
  After 90 s, appends did too.
- **Cause.** A query treated an absence as damage after its rereads, which are all the same GET.
- **Fix.** After the rereads, `AbsenceVerifier` lists the object's prefix in its bucket, and reads the key once more. The error is `DATA_CORRUPTED`
  only if neither finds it, and otherwise retryable. The status names the object in both cases.
  A takeover that fails on an absence is verified in the same way, after it has released its memory, and so is the failure that blocks a publication.
  The key in a failure does not suffice there: it may be one of three copies, a lost slot that a seal has replaced, or a record whose loss follows from another
  404. So `AbsenceTracker` records the keys that got a 404. A takeover verifies all of them, and a read of a log chunk those of its copies.
- **Failed attempt.** The first version reported the object as unavailable, a kind of refusal. Simulation seed 83 rejected that, since a message
  must state what the store answered. The object now remains missing for every caller, and only the error code differs.
- **Regression.** The tracker first forgot a key after a successful GET. With intermittent 404s and concurrent readers, no copy was then listed, and an independent
  model tester got `DATA_CORRUPTED`. Only a successful create now removes a key (`AbsenceTrackerTest`).
- **Rejected.** A longer timeout delays the report of every real loss. A listing in the owner's `Rereader` would also run during a takeover,
  which reads tables through it. A 404 for the cluster record cannot tell a restarting store from an emptied bucket.
- **Cost.** One listing per absent object every 10 s while requests need it, at most 4 at a time per container. A request waits up to 2 s for it.
  While the listing is slower or fails, a real loss gets the retryable error.
  A takeover reports a real loss up to 2 s later, and lists a few prefixes every 10 s while it is blocked.
- **Limit.** A store whose listing omits the object too cannot be told from one that has lost it.
- **Tests.** In `PersistentStoreFaultTest`: `readOutlastsThirtySecondsOfWrongAbsences`, `absenceIsRetryableUntilAListingConfirmsIt`,
  `objectThatIsLostAfterWrongAbsencesIsReportedAsCorrupted`, `requestsOutlastWrongAbsencesDuringATakeover`, `inheritedLogIsCorruptedOnlyIfNoCopyIsListed`
  and `blockedPublicationEndsAWriterOnlyIfAListingConfirmsTheLoss`.
