# Only the last of two authorities with one subject was trusted

- **Found by** an independent model tester of certificate rotation.
- **Cause.** ZooKeeper's PEM reader, which nodes also used, takes the subject as the alias of a trust store entry.
- **Fix.** The entries are numbered. `epochstore zookeeper` writes that trust store to `authorities.jks` in its data directory, and reads it from there.
- **Test.** `ZooKeeperTlsTest`.
