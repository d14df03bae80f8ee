# Concurrent uploads time out while they are being acknowledged (open)

- **Found by** an independent model tester of the clients.
- **Symptom.** Of 50 `SegmentOutputStream`s that shared 10 Mbit/s, 17 to 19 failed with `OutcomeUnknownException`. Ten succeeded.
- **Cause.** Each writer has its own [upload window](bug-progressing-upload-times-out.md), which admits 4 MiB before any acknowledgement.
- **Tried.** No fix yet. The uploads need a shared window, in which an unavailable container does not block the others.
- **Test.** `ConcurrentUseTest.uploadWindowCountsTheAppendsOfOtherUploads`, an expected failure.
