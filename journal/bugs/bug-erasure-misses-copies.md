# An erasure misses recovered copies and late objects

- **Found by** a model, by reading the documents.
- **Symptom.** A copy that `recover --as` or `restore --segment` has made under another name survives the erasure of its source, and is not named. A delayed PUT can create an object with erased bytes afterwards.
- **Cause.** A copy does not record its source. The store accepts a conditional PUT for any absent key, however late.
- **Fix.** Before its first append, a copy stores its source's name in a reserved attribute, which its own copies inherit. After an erasure, the client reads that attribute of every segment that can be a copy,
  and fails with their names. The source's id would not do: its row is gone a day after its deletion. The name stays stored only while the erasure fails.
- **Rejected.** Erasing the copies too: one may have become the live segment, with appends that nobody has selected.
- **Cost.** An erasure lists all segments, and needs all containers. It sends one request for each segment whose retention policy has changed since its creation.
- **Open.** Earlier copies have no origin. A late PUT is excluded only by a permanent object under every deleted key, so the next audit remains the remedy.
- **Tests.** `SelectionEndToEndTest.erasureFailsWhileARecoveredCopyRemains`, and for a restore `BackupEndToEndTest.backsUpVerifiesPrunesAndRestores`.
  `ErasureTest.erasureLeavesNoObjectThatADelayedRequestCreates` is an expected failure, and first requires that the next audit deletes the object.
