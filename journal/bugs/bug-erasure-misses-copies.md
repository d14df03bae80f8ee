# An erasure misses recovered copies and late objects

- **Found by** a model, by reading the documents.
- **Symptom.** A copy that `recover --as` or `restore --segment` has made under another name survives the erasure of its source, and is not named. A delayed PUT can create an object with erased bytes afterwards.
- **Cause.** A copy does not record its source. The store accepts a conditional PUT for any absent key, however late.
- **Open.** No fix was built. The copy's row needs the source's id, and an erasure a scan for it in every container; the source's name must not be stored there. A late PUT is excluded only by a permanent object under every deleted key, so the next audit remains the remedy.
- **Test.** `SelectionEndToEndTest.erasureReachesOrNamesARecoveredCopy` is expected to fail.
