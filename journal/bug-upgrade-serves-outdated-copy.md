# The first start after 0.1.0 served an outdated copy

- **Found by** an independent model tester of the operator's tools.
- **Symptom:** a copy without the last epoch, or without a container, served with the same ZooKeeper.
- **Cause:** an assignment of 0.1.0 has no store identity, so nothing was checked.
- **Fix:** the store must have each hinted epoch's record. A copy from within that epoch still serves, since 0.1.0 recorded no final positions.
- **Cost:** one GET for each container, once.
- **Test:** `StoreIdentityTest.storeWithoutAnEpochOfAnAssignmentOfFormat1WaitsForAcceptance`.
