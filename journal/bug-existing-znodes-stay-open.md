# Existing znodes keep their open ACLs (open)

- **Found by** the model developers, by reasoning, and reproduced in a test.
- **Symptom.** After credentials are added to a cluster that ran without them, any client of ZooKeeper can still read and change its znodes.
- **Cause.** A node sets an ACL only when it creates a znode.
- **Tried.** No fix yet. The manual has [the commands that change them](../docs/security.md#zookeeper).
- **Test.** `CoordinatorTest.credentialsCloseTheZnodesOfAClusterThatRanWithoutThem`, an expected failure.
