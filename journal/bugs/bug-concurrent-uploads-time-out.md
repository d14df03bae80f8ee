# Concurrent uploads timed out while they were being acknowledged

- **Found by** an independent model tester of the clients.
- **Symptom.** Of 50 `SegmentOutputStream`s that shared 10 Mbit/s, 17 to 19 failed with `OutcomeUnknownException`. Ten succeeded.
- **Cause.** Each writer had only its own [upload window](bug-progressing-upload-times-out.md), which admits 4 MiB before any acknowledgement.
- **Fix.** A second window with the same rule counts the appends of all uploads of a client. In the same case, all 50 succeeded at the rate of the link.
- **Limit.** Each upload may always have one append, so that an unavailable container cannot block the others. The link must thus carry 256 KiB for each
  stream within the request timeout, which at 10 Mbit/s is at most about 570 streams.
- **Left open by that fix.** The shared window counts appends and is never reset. After an upload of 20,000 small appends, an independent model tester
  again saw 17 and 23 of 50 streams fail.
- **Cost.** Concurrent uploads need a few more round trips to reach their full rate.
- **Tests.** `ConcurrentUseTest.uploadWindowCountsTheAppendsOfOtherUploads` and `UploadWindowTest`, whose
  `noAppendOfConcurrentUploadsWaitsForItsTimeoutAfterAnUploadOfSmallAppends` was an expected failure.

## Closed

[Credits for bytes and appends](../decisions/credits.md) replaced both windows. The tests are in `UploadCreditsTest`.
