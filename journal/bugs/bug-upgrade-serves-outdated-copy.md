# The first start after 0.1.0 served an outdated copy

- **Found by** an independent model tester of the operator's tools.
- **Symptom:** a copy without the last epoch, or without a container, served with the same ZooKeeper.
- **Cause:** an assignment of 0.1.0 has no store identity, so nothing was checked.
- **Fix:** the store must have each hinted epoch's record. 0.1.0 recorded no final positions, so a copy from within that epoch still served, as another independent model tester showed.
  A store now also needs `accept-restore` if it has another name than at `format`, or if another bucket answers at that URI. A copy with the original names whose original is gone
  cannot be told from an original that was formatted through another endpoint, and serves. Refusing both would stop the upgrade of such an original,
  and still miss a copy at the URI of `format`: its objects are those of a cluster that crashed at the time of the copy, and that must serve.
- **Cost:** one GET for each container, once. A store of format 1 that was moved correctly needs that command too.
- **Test:** `StoreIdentityTest.copyWithAnAssignmentOfFormat1WaitsForAcceptance`, and the expected failure `outdatedCopyWithTheOriginalNameDoesNotServeWithAnAssignmentOfFormat1`.
- **Closed.** Missing evidence no longer counts as permission: the store needs an import unless the URI of `format` is shown to reach it. That costs an original behind another endpoint one
  command and its segment ids, but no byte. A copy at the very URI of `format` is [a snapshot at the original endpoint](bug-snapshot-at-original-endpoint.md). The expected failure is now an ordinary test.
