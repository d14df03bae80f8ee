# Retention skipped a copy whose bytes had all expired

- **Found by** an independent model tester.
- **How it showed.** The bytes stayed for another maximum age.
- **Cause.** The row had the time of the import, and a lookup that found no unexpired extent meant offset 0.
- **Fix.** It means the end of the last extent.
- **Test.** `SegmentImportTest.retentionRemovesACopyWhoseBytesHaveAllExpired`.
- **Cost.** None.
