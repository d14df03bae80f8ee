# Outdated copies served without acceptance

- **Found by** the developers, by reasoning; an independent model tester then reproduced it.
- **Symptom:** after a crash of all nodes, a recent snapshot at another endpoint served. With an empty ZooKeeper, any copy did. Both reused acknowledged offsets.
- **Cause:** only ZooKeeper described the original, and a new endpoint needed no proof.
- **Fix:** The [ownership rule](bug-snapshot-uses-original-buckets.md). A copy is unaccepted until it is verified against a graceful stop, or accepted. The manual no longer tells operators to delete ZooKeeper's subtree.
- **Cost:** `accept-restore` for each test cluster, and if the old endpoint is gone after a crash of all nodes or a loss of ZooKeeper's data.
- **Test:** `StoreIdentityTest.recentSnapshotAtAnotherEndpointWaitsForAcceptanceAfterCrash` and `oldCopyWithEmptyZooKeeperWaitsForAcceptance`.
