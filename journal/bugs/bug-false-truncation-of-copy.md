# A resumed prefix consumer got a false `OFFSET_TRUNCATED` for a copy

- **Found by** an independent model tester.
- **How it showed.** The copy had never had the reported bytes.
- **Cause.** Every unknown segment started at 0.
- **Fix.** The row stores its first offset.
- **Test.** `PrefixTest.resumedConsumerStartsACopyAtItsFirstByte`.
- **Cost.** A copy that format 8 has checkpointed lacks that offset, and still reports it.
- **Open for older data.** Its row equals that of an ordinary segment that was truncated at that offset, for which the error is required, so no reader can tell them apart.
  `PrefixTest.resumedConsumerStartsACopyOfFormat8AtItsFirstByte` is an expected failure, on a store that format 8 wrote.
- **A copy that a client of format 8 is making** accepts other callers' changes. That client fills and ends its import with ordinary appends, a seal and a change of the retention policy, which the node cannot tell from theirs.
  A fix would refuse that client too, and a test that expects the refusal would contradict those of its compatibility.
