# After a lossless repair of the last checkpoint record, a container stays closed (open)

- **Found by** an independent model tester of the repair's changes.
- **Symptom.** The record of the last checkpoint is damaged, its log is collected, and no later record shows that. After `repair`, requests fail with
  `the bucket is behind`. `repair --object` with that key opens the container, and seals its segments although nothing was lost.
- **Cause.** No surviving object says where the checkpoint ended, so the repair proves a lower end than the evidence has.
- **Tried.** Recording the end as unknown [hid real losses](bug-repair-hides-lost-log-tail.md), and was undone. A checkpoint's tables would have to record its log end.
- **Test.** `LostTailTest.repairOfTheLastCheckpointRecordSatisfiesTheEvidence`, an expected failure.
