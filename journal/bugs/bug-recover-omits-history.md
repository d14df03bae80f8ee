# `segment recover` omitted the history of a name that was removed twice

- **Found by** an independent model tester.
- **How it showed.** It exited with 0 after copying an empty segment.
- **Cause.** It took the last removed segment of each name.
- **Fix.** Empty segments, unfinished copies and sources of a later complete copy are passed over. Several remaining ones need `--id`, except for Kafka's segments. A repeated run also prints the recovered range, and no later appends.
- **Test.** `ProtectionEndToEndTest.recoveryChoosesTheSegmentWithTheHistoryAndKeepsItsWriters`.
- **Cost.** A name that two unrelated segments with bytes have had now needs `--id`.
