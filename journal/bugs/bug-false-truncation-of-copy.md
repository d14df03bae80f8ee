# A resumed prefix consumer got a false `OFFSET_TRUNCATED` for a copy

- **Found by** an independent model tester.
- **How it showed.** The copy had never had the reported bytes.
- **Cause.** Every unknown segment started at 0.
- **Fix.** The row stores its first offset.
- **Test.** `PrefixTest.resumedConsumerStartsACopyAtItsFirstByte`.
- **Cost.** A copy that format 8 has checkpointed lacks that offset, and still reports it.
