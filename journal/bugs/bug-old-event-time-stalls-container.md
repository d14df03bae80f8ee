# One old event time stalled its container for 46 s

Found by an independent model tester. A segment had 28 million appends with ascending event times, and then one with the time 0. Appends to another segment waited for 45.9 s, and the container was failed over.

**Cause.** The late time is one range deletion. A checkpoint wrote a tombstone for each of its rows in one publication, which no later checkpoint could overtake, so the live log filled. One `deleteRange` did the same.

**Fix.** A checkpoint has a budget for the rows and tombstones that it reads, and stores the remainder as a [pending deletion](../decisions/pending-deletions.md). A lookup also seeks over a deletion in the live log, instead of reading its rows.

That alone left a stall of 34.6 s. A table merge takes all attributes of a segment in a level, which then took about 30 s, and the batches of marking filled level 0 meanwhile. While a container has such a segment and merges,
a batch now waits for the next checkpoint (`Urgency.BACKLOG`). That also applies to the marking of truncations and deletions.

With both changes and 16 million appends, the longest append to the other segment took 0.2 s in the following 150 s, against 27.8 s before. Each is one run on six shared cores, and we did not check that the expansion had ended.
A run with 28 million reached its timeout 10 s after the trigger, because its machine was overloaded. The tester's exact model found no violation in one run with faults and a budget of 1 KiB, which had 87,000 deletions.

**Tests.** `AttributeLoadTest.checkpointsDoNotWaitForTheMergesOfALargeDeletion`, `AttributeLoadTest.checkpointOfAnOldEventTimeDoesNotGrowWithTheIndex`, `PendingDeletionTest`, `PendingDeletionRepairTest`, `BackupTest.restoredSegmentLacksTheAttributesOfAPendingDeletion` and `ErasureTest.erasureLeavesNoBoundOfAPendingDeletion`.
The container simulation defers small deletions in three runs of four.

**Cost.** Two tables in format 11. Once a container has deferred a deletion, a cold attribute lookup can take another round trip. Marking of other segments waits for the expansion.

**Remains.** A lookup still crosses the tombstones that marking has written, until a merge drops them. By calculation, ordinary checkpoints fill level 0 during a merge of a segment with several times as many attributes.
