# `ListOffsets` fences an admin client after a restore

**Open**, without a test. It is a regression of the [leader epochs](../decisions/kafka-leader-epochs.md).

**Found by** an independent model tester's script for retention after a restore, which could no longer finish, in two of two runs of a1fbd003.

**Effect.** A confluent-kafka admin client connects to a restored cluster, and producers then append to its partitions. The client's `list_offsets` failed for all 80 partitions in three calls over 36 s.
A new admin client succeeded each time. No record was lost: with a consumer's watermarks instead, the script passes.

**Cause**, by the code and that experiment. The first append after a restore raises the partition's epoch. The client sends the epoch of its cached metadata, and does not refresh that after the error.

**Fix to try.** `ListOffsetsHandler` need not refuse an earlier epoch: it can answer with the current one. A fetch still fences a consumer whose position is outdated.
