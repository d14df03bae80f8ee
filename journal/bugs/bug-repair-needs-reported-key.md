# `repair` misses a short lost journal tail without `--object` (open)

- **Symptom.** The last journal records of a crashed owner are lost. Nodes report the container as `DAMAGED`, but `repair` finds no damage and writes nothing.
- **Cause.** No progress marker or unreferenced table chunk shows such a loss. Only the committed position does, and `repair` does not read ZooKeeper.
- **Workaround.** Pass the key from the node's error to `--object`. The test's segment then has all its bytes.
- **Test.** `LostTailTest.repairWithoutAReportedKeyFindsEveryLostJournalTail`, an expected failure. It loses 2 to 12 records of one history, and the repair misses the loss of 2.
