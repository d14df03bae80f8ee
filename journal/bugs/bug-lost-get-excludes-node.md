# One lost GET excluded a healthy node for wrong reads

Found by an independent model tester, with a pack of 60 MB, whose verification takes 2 s on any node.

**Cause.** The comparison counted its own read as failed after 1 s, but gave the peer 15 s. Each round discarded the previous own read, although that had succeeded by then.

**Fix.** Any own read that succeeds ends the comparison, and a pending one counts as failed only after the peer's timeout.

**Cost.** A node whose reads hang is excluded up to 9 s later. The existing test of the 30 s bound for that case still passes.

**Test.** `FailoverScenarioTest.oneFailedReadOfAnObjectThatAllNodesReadSlowlyExcludesNoNode`.
