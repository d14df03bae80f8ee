# A full store cannot be freed (open)

- **Found by** an independent model tester of the core.
- **Symptom.** Once the store refuses every PUT for lack of space, retention, truncation and deletion free nothing.
- **Cause.** A chunk is deleted only after its removal is durable, which takes a PUT. The removal follows the waiting appends in the log, and takes effect with their checkpoint,
  which needs room for a second copy of the live log.
- **Tried: a reserve object.** A script played the node's part on real processes. It filled an emulator of 300 MB through one node, deleted the reserve, and then deleted a segment of 100 MB
  without a grace period. The live log had 171 to 182 chunks of 1 MiB. Each row is one run.

  | Reserve | Writer | Result |
  |---|---|---|
  | 8 MB | Stopped | The deletion was acknowledged, but its checkpoint did not fit. Nothing was freed in 50 s |
  | 256 MB | Stopped | Chunks were deleted after 9 s |
  | 256 MB | Running, and the deletion 20 s later | The writer took the reserve, and the deletion was not acknowledged |

  A reserve thus needs the size of all live logs, up to 864 MiB for each node, and a mode in which the whole cluster refuses appends and stops compaction.
  That mode must survive restarts, and end only when the reserve exists again. It is a quota on the store's usage, which is a new feature, and was not built.
- **Rejected: deleting first.** A paused owner would delete chunks after its successor has put a legal hold on them, or extended their retention.
- **Rejected: the marked log chunks as the reserve.** They need no PUT, but cover the live log only at a steady rate, and the same mode would be needed.
- **Test.** `PersistentStoreFaultTest.deletionFreesAStoreThatRefusesEveryPut`, an expected failure.
