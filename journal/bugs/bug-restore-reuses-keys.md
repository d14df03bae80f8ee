# A restore reused the keys of the discarded history

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** After the restore of an older backup, a damaged chunk was put back from a later backup, as documented. Reads returned discarded bytes, and `fsck` passed.
- **Cause.** The takeover skipped only the epochs that a listing showed. `accept-restore` erased the epochs that ZooKeeper knew, and checksums cover the key but not the history.
- **Fix.** The assignment keeps each container's highest discarded epoch, and the takeover skips all epochs up to its successor, which an unreported renewal may have claimed.
- **Cost.** One permanent record, and one sequential PUT, for each discarded epoch: 600 took over 20 s.
- **Still open.** With an empty ZooKeeper, nothing knows the discarded epochs: a backup with and without a later history are the same input. Only a random
  component in keys or checksums would help, and no released format has one.
- **`repair` before the first takeover.** It does not use ZooKeeper, so it too claims the next epoch. Its chunks have random numbers, so it reuses only the keys of epoch records,
  seals and fences, which hold no bytes of a segment. Two wrong results followed, and both are fixed. A later repair took the discarded chunks of such an epoch for live ones.
  And if the epoch had slots but no record, the repair replayed them on its own reservation; it now treats that record as lost, and checks the container again after its commit.
- **Tests.** `RestoredStoreRepairTest.lossOfTheTablesRestoresNoDiscardedBytesIfARepairPrecededTheAcceptance`, `MixedBackupSimulationTest`,
  `StoreIdentityTest.acceptedRestoreReusesNoLogKeyOfTheDiscardedHistory`, and the expected failure `acceptedRestoreWithAnEmptyZooKeeperReusesNoLogKeyOfTheDiscardedHistory`.
- **Closed** by [histories](../decisions/histories.md), which replace the skipped epochs. The expected failure is now an ordinary test.
