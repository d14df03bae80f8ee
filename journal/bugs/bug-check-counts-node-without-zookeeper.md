# `cluster check` counted a node without ZooKeeper as a replacement

Found by an independent model tester. The check permitted a stop whose containers then stayed unavailable, because the only other node could not read the assignment.

**Cause.** Only the node that answered the request for the topology was asked about ZooKeeper.

**Fix.** Each node's report states it. The check counts such a node as impaired, and `cluster status` shows `no-zookeeper`.

**Test.** `StopCheckTest.nodeWithoutZooKeeperReplacesNoOther`.
