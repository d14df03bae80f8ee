# A node read its certificate files again for each ZooKeeper connection

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** After its identity file was renamed, a node never reconnected to ZooKeeper.
- **Cause.** The ZooKeeper client received paths.
- **Fix.** It receives the TLS context that the node built at its start.
- **Test.** `ZooKeeperTlsTest.clientConnectsAfterItsFilesAreRemoved`.
