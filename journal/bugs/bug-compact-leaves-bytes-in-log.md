# `container compact` succeeded while bytes were in log chunks

**Found by** an independent model tester.

**Symptom.** After a checkpoint had recorded 20,000 damaged extents that became readable again, the command left three quarters of them.

**Cause.** A round covers 4,096 such extents, the request repeated rounds only for packs, and it discarded their failures.

**Fix.** The request repeats until no retained extent is in a log chunk, and reports one that is unreadable.

**Cost.** The command now fails while such an extent is damaged, as it does for a pack.

**Test.** `BlockedContainerTest.requestedCompactionFailsWhileBytesRemainInALogChunk`.
