# A repaired list of topics expired the records of an intact container (narrowed)

- **Found by** an independent model tester who reviewed the reconciliation of partitions with their entries.
- **Symptom:** the lost log chunk held `retention.ms=-1`. Within 30 s of the repair, and before `repair resolve`, retention removed all records of a partition in another container.
- **Cause:** nodes copied the outdated entry's limits onto the partitions. The repair's pin paused retention only in the container of the list.
- **Fix:** while that container has a repair's pin, only a request that changes the limits shortens those of a partition. `repair resolve` tells the operator to correct the topics before the release.
- **Open:** after `repair release`, or after `restore --segment` of an older list, the limits that `DescribeConfigs` reports apply, even if a lost change had lengthened them.
  Clearing them as for a segment needs a repair that rewrites attributes. Never shortening would leave an interrupted change, or a restored cluster, without its retention.
- **Cost:** one `ListPins` before a node shortens a limit on its own, for which nodes now have the permission.
- **Tests:** `TopicCatalogTest.monitorShortensNoLimitUntilTheRepairOfTheCatalogIsReleased` and `KafkaDamageTest.partitionKeepsItsLongerLimitUntilTheRepairOfTheCatalogIsReleased`.
