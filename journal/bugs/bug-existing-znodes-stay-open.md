# Existing znodes kept their open ACLs

- **Found by** the model developers, by reasoning, and reproduced in a test.
- **Symptom.** After credentials were added to a cluster that ran without them, any client of ZooKeeper could still read and change its znodes.
- **Cause.** A node set an ACL only when it created a znode.
- **Fix.** A registered node with credentials gives the open znodes of its cluster that ACL. It waits until no ephemeral znode there is open, since it
  would otherwise exclude the nodes that still run without credentials. An ACL that an operator has set stays.
- **Failed attempt.** An independent model tester let the session of a node without credentials expire, and the first version excluded that node. Every live
  member must now be registered.
- **Cost.** One request at a start. A node without credentials can no longer join such a cluster.
- **Tests.** `CoordinatorTest.credentialsCloseTheZnodesOfAClusterThatRanWithoutThem` and `znodesStayOpenUntilTheLastMemberWithoutCredentialsHasLeft`.
