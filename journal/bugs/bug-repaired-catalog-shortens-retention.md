# A repaired list of topics expired the records of an intact container

- **Found by** an independent model tester who reviewed the reconciliation of partitions with their entries.
- **Symptom:** the lost log chunk held `retention.ms=-1`. Within 30 s of the repair, and before `repair resolve`, retention removed all records of a partition in another container.
- **Cause:** nodes copied the outdated entry's limits onto the partitions. The repair's pin paused retention only in the container of the list.
- **Fix:** while that container has a repair's pin, only a request that changes the limits shortens those of a partition.
- **Second fix:** the outdated limits still applied after `repair release`, or after `restore --segment` of an older list. Both commands now revise the entries in the commit or import that makes them usable (`OutdatedCatalog`).
  `repair resolve` removes all limits, as it does for a segment. `restore` keeps those that the partitions confirm.
- **Rejected:** never shortening would leave an interrupted change without its retention. Letting nodes lengthen an entry to its partitions would undo a concurrent change, and take a recovered partition, which has no policy, for a lost one.
- **Also fixed:** the first request after such a repair got `UNKNOWN_SERVER_ERROR`, because a node repeated a read of the list only for a deleted id, and not for a renewed one.
- **Cost:** one `ListPins` before a node shortens a limit on its own, for which nodes now have the permission.
- **Tests:** `TopicCatalogTest.monitorShortensNoLimitUntilTheRepairOfTheCatalogIsReleased`, `KafkaDamageTest.partitionKeepsItsLongerLimitUntilTheRepairOfTheCatalogIsReleased`,
  `KafkaDamageTest.resolvedListShortensNoLimitAfterItsRelease` and `KafkaRestoreTest.restoredListKeepsOnlyTheLimitsThatItsPartitionsConfirm`.
