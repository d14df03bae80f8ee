# `restore --segment` removed what it restored, and a repetition reported those bytes

- **Found by** an independent model tester.
- **How it showed.** The restored policy truncated the copy. A second run with `--keep-all` exited with 0.
- **Cause.** The policy was set unconditionally, and a finished copy was compared only by its length.
- **Fix.** Limits that would at once remove bytes are omitted, also from a Kafka topic. A finished copy must have the offsets, seal and policy.
- **Test.** `BackupTest.restoredSegmentHasItsWritersAndNoPolicyThatWouldRemoveItsBytes`, `repeatedSegmentRestoreIsRefusedIfTheCopyHasLostBytesOrHasAnotherPolicy`.
- **Cost.** The operator sets the limits of such a copy.
