# A second restore repeats a prefix consumer's bytes (open)

- **Found by** an independent model tester, on real processes.
- **Symptom.** A consumer stored its position on a restored cluster, and the same backup was restored again. It got `HISTORY_DIVERGED` without a successor, every byte from offset 0,
  and `SEGMENT_NOT_FOUND` for a collected segment of another prefix. No byte was lost or changed.
- **Cause.** The position has only ids and a mark of the first restore, which is not in the lineage of the second. The node knows neither that history's random id shift nor its fork lengths.
- **Obstacle.** No node can fix it alone, and guessing would skip bytes that differ. The position would need each segment's earlier ids and fork lengths, which changes its stored form and the protocol. That was not built.
- **Test.** `PrefixTest.secondRestoreOfOneCopyRepeatsNoByte` is an expected failure.
